#!/usr/bin/env python3
"""On full disks, a new clone's guest trims a range that nobody has ever written.

Only blocks that a clone inherits need space to change, so the trim must succeed (GUESTS, P35). The control's volume is no clone.
"""

import sys

from rig import M, Nbd
from snapshots_kit import Site, main


def case(control: bool) -> str | None:
    with Site(capacity=[32 * M] * 6, gateway_toml="wait_for_room_seconds = 1") as c:
        assert Nbd(c.volume("golden", "16M")).write(0, b"g" * M) == 0
        c.sh("snap", "create", "golden@v1")
        hog, end = Nbd(c.volume("hog", "1G")), 0
        while not hog.write(end, b"h" * M):
            end += M
        if control or "--control" in sys.argv:
            c.sh("volume", "create", "v", "--size", "16M")
        else:
            c.sh("volume", "clone", "golden@v1", "v")
        errno = Nbd(c.attach("v")).trim(8 * M, M)
        return f"a trim of holes has failed with errno {errno}" if errno else None


main(case)
