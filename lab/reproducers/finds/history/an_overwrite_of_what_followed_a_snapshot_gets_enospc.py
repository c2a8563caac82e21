#!/usr/bin/python3
"""After a snapshot, and beside a reader, a guest writes 4 KiB of each of many blocks of 64 KiB. The reader goes, and the disks fill.

What was written after the last snapshot must take overwrites (P35, P151). With `control` there is no reader.
"""

from history_kit import IS_CONTROL, fill, run
from rig import Cluster, M, Nbd, verdict

OFFSETS = range(0, 16 * M, 64 << 10)


def main() -> None:
    with Cluster(gateways=2, capacity=[32 * M] * 6, gateway_toml="wait_for_room_seconds = 2") as c:
        guest = Nbd(c.volume("v", "256M", "--block-size", "64K"))
        assert not guest.write(0, b"a" * OFFSETS.stop)
        c.sh("snap", "create", "v@a")
        if not IS_CONTROL:
            Nbd(c.attach("v", 1, "--mode", "read-only")).read(0, 512)
        guest.write_many(OFFSETS, b"b" * 4096)
        if not IS_CONTROL:
            c.sh("volume", "detach", "v", "--node", "g1")
        fill(guest, OFFSETS.stop)
        errno = next(filter(None, (guest.write(offset, b"c" * 4096) for offset in OFFSETS)), 0)
        verdict(errno, f"an overwrite fails with errno {errno}")


run(main)
