#!/usr/bin/env python3
"""A guest starts on a detached volume beside two dead servers, and reads. While no manager runs, one of them comes back and
dies again. Then the manager is started, and the guest reads nothing, with the same two servers down (P19).

With `control`, the server does not come back.
"""

import time

from rig import M, Nbd
from suspects_kit import IS_CONTROL, Background, Site, block, main, shown

DATA = block("data")


def case():
    with Site(capacity=[100 * M] * 6) as c:
        assert not Nbd(c.volume("v", "16M")).write(0, DATA)
        c.sh("volume", "detach", "v")
        c.wait_ok()
        c.kill("s4")
        c.kill("s5")
        c.wait(lambda: len(c.servers_up()) == 4)
        guest = Nbd(c.attach("v", 0, "--wait", 30))
        assert guest.read(0, 4096) == DATA

        c.kill("manager")
        if not IS_CONTROL:
            c.start("s4")
            time.sleep(6)
            c.kill("s4")
        time.sleep(3)
        assert guest.read(0, 4096) == DATA
        c.start("manager")
        time.sleep(8)
        if (got := Background(guest.read, 0, 4096).result(25)) != DATA:
            return f"a running, exclusive guest's read has {shown(got)} in 25 s with 2f servers down"


main(case)
