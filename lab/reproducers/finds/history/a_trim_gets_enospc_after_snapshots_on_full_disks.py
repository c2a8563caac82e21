#!/usr/bin/python3
"""The disks are full. A guest trims one whole block between each snapshot and the next.

Every trim must succeed (P35), so sooner or later the snapshots are refused. With `control` no snapshot is taken.
"""

from history_kit import IS_CONTROL, fill, run
from rig import Cluster, M, Nbd, verdict


def main() -> None:
    with Cluster(capacity=[32 * M] * 6, gateway_toml="wait_for_room_seconds = 1") as c:
        guest = Nbd(c.volume("v", "256M"))
        fill(guest)
        for index in range(100):
            if not IS_CONTROL:
                answer = c.sh("snap", "create", f"v@s{index}", check=False)
                assert "error" not in answer or index > 0 and "the disks are full" in answer, answer
            if errno := guest.trim(index * 8192, 4096):
                verdict(True, f"trim number {index + 1} fails with errno {errno}")
        verdict(False, "a trim fails")


run(main)
