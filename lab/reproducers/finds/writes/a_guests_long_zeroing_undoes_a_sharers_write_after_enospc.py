#!/usr/bin/env python3
"""A guest zeroes 64 MiB in one request, as `blkdiscard -z` does. QEMU sends two of 32 MiB, and would repeat both after the second's ENOSPC.

Another sharer reads zeros in the first block, and writes Y there. Room is made, the guest goes on, and Y must stay (P78).
There is no fault. In the control, the guest zeroes only the first 32 MiB, which have room.
"""

import struct

from rig import Cluster, M, Nbd
from writes_kit import IS_CONTROL, Guest, main, waits_for_room

VIRTIO_WRITE_ZEROES, Y = 13, b"Y" * 4096
LENGTH = 32 * M if IS_CONTROL else 64 * M


def case() -> str | None:
    with Cluster(gateways=2, capacity=[48 * M] * 6, gateway_toml="wait_for_room_seconds = 0") as c:
        filler = Nbd(c.volume("v", "1G"), timeout=200)
        assert not any(filler.write(offset, b"o" * M) for offset in range(0, 32 * M, M))
        assert any(filler.write(offset, b"f" * M) for offset in range(64 * M, 1024 * M, M))
        c.sh("volume", "detach", "v")
        uri, others_uri = (c.attach("v", gateway, "--mode", "shared") for gateway in (0, 1))
        guest, other = Guest(c, uri), Nbd(others_uri, timeout=200)

        guest.poke(Guest.DATA, segment := struct.pack("<QII", 0, LENGTH // 512, 0))
        guest.write([0], len(segment), VIRTIO_WRITE_ZEROES)
        c.wait(lambda: guest.is_at_rest() or waits_for_room(c), 120)
        assert other.read(0, 4096) == bytes(4096)
        assert other.write(0, Y) == 0

        assert other.trim(64 * M, 960 * M) == 0
        assert not any(guest.carry_on(c)), "the guest has got an error"
        return "zeros took effect twice, over an acknowledged write" if other.read(0, 4096) != Y else None


main(case)
