#!/usr/bin/env python3
"""A guest runs on a clone beside two dead servers, and the manager restarts. Twice, another server dies and one that was
dead comes back with its disk. The guest must read on (P19).

With `control`, the guest's volume is no clone. With `steady`, the manager does not restart.
"""

import os
import sys
import time

from rig import M, Nbd
from suspects_kit import IS_CONTROL, Background, Site, main, shown

DATA = os.urandom(4 * M)


def case():
    with Site(capacity=[100 * M] * 6) as c:
        if IS_CONTROL:
            guest = Nbd(c.volume("v", "8M"))
            assert not guest.write(0, DATA)
        else:
            assert not Nbd(c.volume("base", "8M")).write(0, DATA)
            c.sh("volume", "detach", "base")
            c.sh("snap", "create", "base@s")
            c.sh("volume", "clone", "base@s", "v")
            guest = Nbd(c.attach("v"))
            assert not guest.write(0, DATA[:M])
        c.sh("snap", "create", "v@a")
        assert not guest.write(4096, DATA[4096:8192])
        c.wait_ok()
        c.kill("s5")
        c.kill("s1")
        if "steady" not in sys.argv:
            c.restart("manager")
        time.sleep(1)
        c.kill("s0")
        c.start("s5")
        time.sleep(3)

        assert guest.read(0, 4 * M) == DATA
        c.kill("s4")
        c.start("s1")
        time.sleep(3)
        if (got := Background(guest.read, 0, 4 * M).result(25)) != DATA:
            return f"a running, exclusive guest's read has {shown(got)} in 25 s with 2f servers down"


main(case)
