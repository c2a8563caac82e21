"""Data can fill about four fifths of the disks before ENOSPC (P71, P38; entry 2706).

1. Of nine servers with small disks, six have a small volume, which is open.
2. It is grown while its gateway is paused for a moment, and the manager restarts.
3. The guest writes new blocks. It must not get ENOSPC while three servers are empty.

With `control` the manager does not restart.
"""

import os
import time

from rig import M, Nbd, say
from suspects_kit import IS_CONTROL, Site, block, main


def case():
    with Site(capacity=[64 * M] * 9, servers=9) as c:
        uri = c.volume("v", "4M")
        assert not Nbd(uri).write(0, block("first"))
        c.pause("g0")
        c.run("volume", "resize", "v", "--size", "1G", timeout=2)
        if not IS_CONTROL:
            c.restart("manager")
        c.resume("g0")
        c.wait_ok()
        c.sh("volume", "resize", "v", "--size", "1G")
        time.sleep(3)

        guest, data = Nbd(uri), os.urandom(M)
        failed_at = next((index for index in range(240) if guest.write(index * M, data)), None)
        used = [it["used_bytes"] // M for it in c.ask("server", "list")]
        say(len(c.ask("volume", "show", "v")["groups"]), "groups; MiB on each server:", used)
        if failed_at and not min(used):
            return f"a write has failed after {failed_at} MiB, while {used.count(0)} servers of its volume are empty"


main(case)
