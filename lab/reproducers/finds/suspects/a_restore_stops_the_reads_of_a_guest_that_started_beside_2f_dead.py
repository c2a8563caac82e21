#!/usr/bin/env python3
"""Two of six servers are dead, and a guest starts on a detached volume. It reads, also while the manager is restored from
a back-up. After `manager resume` it reads nothing (P85, P19).

With `fresh`, the back-up has the guest's attachment. With `control`, the guest has started before the servers died.
With `visit`, nothing is restored: a reader comes and goes, the manager restarts, and that reader is detached once more.
"""

import sys
import time

from rig import M, Nbd
from suspects_kit import IS_CONTROL, Background, Site, block, main, shown

DATA = block("data")


def case():
    with Site(gateways=2, capacity=[100 * M] * 6) as c:
        guest = Nbd(c.volume("v", "16M"))
        assert not guest.write(0, DATA)
        if not IS_CONTROL:
            c.sh("volume", "detach", "v")
        c.wait_ok()
        c.back_up("early")
        c.kill("s4")
        c.kill("s5")
        c.wait(lambda: len(c.servers_up()) == 4)
        if not IS_CONTROL:
            guest = Nbd(c.attach("v", 0, "--wait", 30))
        assert guest.read(0, 4096) == DATA

        if "visit" in sys.argv:
            c.run("volume", "attach", "v", "--node", "g1", "--mode", "read-only", "--wait", 3)
            time.sleep(1)
            c.run("volume", "detach", "v", "--node", "g1")
            c.restart("manager")
            last_step = "volume", "detach", "v", "--node", "g1"
        else:
            c.back_up("fresh")
            c.restore("fresh" if "fresh" in sys.argv else "early")
            last_step = "manager", "resume", "--force", "--wait", 1
        time.sleep(6)
        assert guest.read(0, 4096) == DATA
        assert c.run(*last_step)[0] in (0, 3)
        time.sleep(3)
        if (got := Background(guest.read, 0, 4096).result(25)) != DATA:
            return f"a running, exclusive guest's read has {shown(got)} in 25 s with 2f servers down"


main(case)
