#!/usr/bin/env python3
"""An exclusive guest fills the disks, waits for `wait_for_room_seconds`, and gets ENOSPC. Nothing is shared.

The log must not have the line by which GUESTS.md tells an operator that sharers are stalled (P63).
In the control the guest does not wait.
"""

import sys

from rig import Cluster, M, Nbd
from writes_kit import main

WAIT_SECONDS = 0 if "--control" in sys.argv else 3


def case() -> str | None:
    with Cluster(capacity=[32 * M] * 6, gateway_toml=f"wait_for_room_seconds = {WAIT_SECONDS}") as c:
        guest, end = Nbd(c.volume("alone", "1G")), 0
        for _ in range(3):
            while not guest.write(end, b"x" * M):
                end += M
        is_logged = "writes to the shared volume alone wait for room" in c.log("g0")
        return "the log says that writes to a shared volume wait, and there is none" if is_logged else None


main(case)
