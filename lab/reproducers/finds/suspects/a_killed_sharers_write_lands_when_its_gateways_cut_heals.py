#!/usr/bin/env python3
"""A sharer's host is cut off, and the cluster fences it by killing its guest. The cut heals, and the dead guest's write
undoes a survivor's (P1, P78). The manager and all servers run, the disks have room, and the settings are the defaults.

No server has seen anything of that write before the survivor's is acknowledged: it waits in the first round, at a
gateway that has seen its client's hang-up on a Unix socket. With `control`, the gateway is killed with the guest.
"""

import time

from rig import WRITE, M, Nbd, say
from suspects_kit import IS_CONTROL, Wired, block, main, servers, shown

OLD, DEAD, SURVIVORS = block("old"), block("the dead guest's"), block("the survivor's")


def case():
    with Wired(gateways=2, capacity=[200 * M] * 6) as c:
        c.sh("volume", "create", "v", "--size", "1M")
        a, b = map(Nbd, [c.attach("v", g, "--mode", "shared") for g in (0, 1)])
        assert not b.write(4096, OLD) and not a.write(0, OLD)

        c.cut(*(("g0", it) for it in ["manager", *servers(6)]))
        a.s.sendall(a.head(WRITE, 0, 4096) + DEAD)
        time.sleep(0.5)
        a.s.close()
        if IS_CONTROL:
            c.kill("g0")
        time.sleep(25)

        assert not b.write(0, SURVIVORS) and b.read(0, 4096) == SURVIVORS
        say("25 s after A's death, B has written the block and read it back")
        c.heal()
        if IS_CONTROL:
            c.start("g0")
            time.sleep(3)
        c.wait(lambda: c.metric(0, "requests_in_progress") == 0)
        if (after := b.read(0, 4096)) != SURVIVORS:
            return f"a guest that had been dead for 25 s has undone an acknowledged write: B reads {shown(after)}"


main(case)
