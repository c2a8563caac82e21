"""`revoke` exits with 0 or 3 only if the host's key is refused for good (P58, P104, P192).

After a back-up, g0 changes its key, and gets a snapshot and a volume. It cannot reach the restored manager. After
`resume` the admin revokes g0. If that counts as done, g0 must read no more, nor write after a later restore from a
fresh back-up. With `--control` the key is not changed.
"""

import os
import sys
import time

from manager_kit import Relay, Site, main, within
from rig import M, Nbd, say


def case(control):
    with Site(gateways=2, capacity=[128 * M] * 6) as c:
        data = os.urandom(4096)
        assert Nbd(c.volume("v", "8M", g=1)).write(4 * M, data) == 0
        c.must("snap", "create", "v@s")
        c.must("volume", "create", "x", "--size", "8M")
        c.back_up()
        if not (control or "--control" in sys.argv):
            c.change_key("g0")
        relay = Relay(c.port + 50, c.port)
        c.stop("g0")
        c.edit("g0", lambda text: text.replace(f':{c.port}"', f':{c.port + 50}"'))
        c.start("g0")
        reader, uri = Nbd(c.attach("v@s")), c.attach("x")
        assert Nbd(uri).write(0, data) == 0

        relay.is_open = False
        c.restore()
        c.must("manager", "resume")
        code, text = c.run("revoke", "g0")
        say("revoke:", code, text)
        time.sleep(2)
        has_read = within(3, lambda: reader.read(4 * M, 4096)) == data

        c.back_up("fresh")
        relay.is_open = True
        c.restore("fresh")
        c.must("manager", "resume")
        time.sleep(2)
        has_written = within(3, lambda: Nbd(uri).write(M, data)) == 0
        if code in (0, 3) and (has_read or has_written):
            return f"`revoke g0` has exited with {code}, and g0 goes on: {has_read=}, {has_written=}"


main(case)
