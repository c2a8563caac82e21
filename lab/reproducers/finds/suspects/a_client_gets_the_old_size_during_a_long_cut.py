#!/usr/bin/env python3
"""Once `volume resize` has succeeded, "a client sees the new size when it next connects" (its help; journal 2701).

The gateway serves its clients, but has been cut off from the manager for 12 s. The resize is repeated when the cut has healed.
"""

import time

from rig import M, Nbd
from suspects_kit import Wired, main


def case():
    with Wired(capacity=[64 * M] * 6) as c:
        uri = c.volume("web", "16M")
        assert Nbd(uri).write(0, b"a" * 4096) == 0
        c.cut(("g0", "manager"))
        time.sleep(12)
        status, _ = c.run("volume", "resize", "web", "--size", "32M", "--wait", 3)
        if status == 0 and Nbd(uri).size != 32 * M:
            return "a resize has succeeded during the cut, and the next client got the old size"

        c.heal()
        c.sh("volume", "resize", "web", "--size", "32M")
        return None if Nbd(uri).size == 32 * M else "the next client got the old size after the cut"


main(case)
