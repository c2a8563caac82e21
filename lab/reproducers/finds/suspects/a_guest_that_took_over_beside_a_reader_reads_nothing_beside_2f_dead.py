#!/usr/bin/env python3
"""A volume has a reader, and `attach --force` gives it to a gateway that hears of that 3 s late. The new, exclusive guest
writes, the health is `ok`, and two of six servers die. The guest reads nothing (P19, P28).

With `control`, the gateway is not late.
"""

import time

from rig import M, Nbd
from suspects_kit import IS_CONTROL, Background, Site, block, main, shown

OLD, NEW = block("old"), block("new")


def case():
    with Site(gateways=3, capacity=[100 * M] * 6) as c:
        first = Nbd(c.volume("v", "16M"))
        reader = Nbd(c.attach("v", 2, "--mode", "read-only"))
        assert not first.write(0, OLD)
        assert reader.read(0, 4096) == OLD

        if not IS_CONTROL:
            c.pause("g1")
        attachment = Background(c.attach, "v", 1, "--force")
        time.sleep(3)
        c.resume("g1")
        guest = Nbd(attachment.result(60))
        assert not guest.write(0, NEW)
        assert guest.read(0, 4096) == NEW
        c.wait_ok()

        c.kill("s4")
        c.kill("s5")
        if (got := Background(guest.read, 0, 4096).result(45)) != NEW:
            return f"a running, exclusive guest's read has {shown(got)} in 45 s with 2f servers down"


main(case)
