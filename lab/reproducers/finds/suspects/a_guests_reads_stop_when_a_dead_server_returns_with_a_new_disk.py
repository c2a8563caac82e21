#!/usr/bin/env python3
"""Two of six servers are dead, and a guest starts on a detached volume. It reads. Then one of the two comes back with a
new disk, and the guest reads nothing, though fewer servers are down than before (P19).

With `both`, both come back with new disks. With `control`, the server comes back with its own.
With `reader`, the guest has run all along, and its reader is detached while the two are dead.
"""

import sys
import time

from rig import M, Nbd, say
from suspects_kit import IS_CONTROL, Background, Site, block, main, shown

DATA, HAS_READER = block("data"), "reader" in sys.argv


def case():
    with Site(gateways=2, capacity=[100 * M] * 6) as c:
        guest = Nbd(c.volume("v", "16M"))
        assert not guest.write(0, DATA)
        if HAS_READER:
            assert Nbd(c.attach("v", 1, "--mode", "read-only")).read(0, 4096) == DATA
            assert not guest.write(0, DATA)
        else:
            c.sh("volume", "detach", "v")
        c.wait_ok()
        c.kill("s4")
        c.kill("s5")
        c.wait(lambda: len(c.servers_up()) == 4)

        if HAS_READER:
            c.sh("volume", "detach", "v", "--node", "g1")
        else:
            guest = Nbd(c.attach("v", 0, "--wait", 30))
        assert guest.read(0, 4096) == DATA

        for server in ["s4", "s5"] if "both" in sys.argv else ["s4"]:
            if not IS_CONTROL:
                c.wipe(server)
            c.start(server)
        time.sleep(8)
        if (got := Background(guest.read, 0, 4096).result(30)) != DATA:
            say(c.run("status")[1])
            return f"a running, exclusive guest's read has {shown(got)} in 30 s with {len(c.servers_up())} of 6 servers up"


main(case)
