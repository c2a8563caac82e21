#!/usr/bin/env python3
"""Two of six servers are down, and a guest's reader is detached. The guest reads on. Later a third server dies, and one of the
first two returns. With only two servers down, and no write since the health was `ok`, the guest reads nothing (P19).

With `opening`, there is no reader, and the guest is attached while the first two are down.
With `control`, the server that returns is the third.
"""

import sys
import time

from rig import M, Nbd
from suspects_kit import IS_CONTROL, Background, Site, block, main, shown

DATA, IS_OPENING = block("data"), "opening" in sys.argv


def case():
    with Site(gateways=2, capacity=[100 * M] * 6) as c:
        guest = Nbd(c.volume("v", "16M"))
        assert not guest.write(0, DATA)
        if IS_OPENING:
            c.sh("volume", "detach", "v")
            c.wait(lambda: c.run("volume", "export", "v", f"{c.d}/before.raw", "--overwrite")[0] == 0)
        else:
            assert Nbd(c.attach("v", 1, "--mode", "read-only")).read(0, 4096) == DATA
            assert not guest.write(0, DATA)
        c.wait_ok()
        c.kill("s4")
        c.kill("s5")
        c.wait(lambda: len(c.servers_up()) == 4)

        if IS_OPENING:
            guest = Nbd(c.attach("v", 0, "--wait", 30))
        else:
            c.sh("volume", "detach", "v", "--node", "g1")
        time.sleep(2)
        assert guest.read(0, 4096) == DATA

        c.kill("s3")
        c.start("s3" if IS_CONTROL else "s4")
        time.sleep(8)
        assert len(c.servers_up()) == 4
        if (got := Background(guest.read, 0, 4096).result(25)) != DATA:
            return f"a running, exclusive guest's read has {shown(got)} in 25 s with 2f servers down"


main(case)
