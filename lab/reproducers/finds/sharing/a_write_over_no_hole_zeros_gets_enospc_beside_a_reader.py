"""A guest fills its volume with NO_HOLE zeros, so that no write can fail for lack of space (P82).

While a reader is attached, the guest writes one sector of zeros in each of some blocks, as an ordinary write. The reader
is detached, and another volume fills the disks. The guest must still be able to write every block.

With `control`, no reader is ever attached.
"""

import struct

from rig import ZERO, Cluster, M, Nbd, say
from sharing_kit import IS_CONTROL, NO_HOLE, fill, main

SIZE = 32 * M


def case():
    with Cluster(gateways=2, capacity=[96 * M] * 6, gateway_toml="wait_for_room_seconds = 2") as c:
        guest, hog = Nbd(c.volume("guest", str(SIZE))), Nbd(c.volume("hog", "4G"))
        guest.s.sendall(struct.pack(">IHHQQI", 0x25609513, NO_HOLE, ZERO, 0, 0, SIZE))
        assert guest.reply()[0] == 0

        if not IS_CONTROL:
            assert Nbd(c.attach("guest", 1, "--mode", "read-only")).read(0, 512) == bytes(512)
        guest.write_many(range(0, SIZE, 4096), bytes(512))
        if not IS_CONTROL:
            c.sh("volume", "detach", "guest", "--node", "g1")

        say("the disks are full after", fill(hog) >> 20, "MiB of another volume")
        for at in range(0, SIZE, 65536):
            if errno := guest.write(at, b"G" * 65536):
                return f"a write at {at >> 10} KiB over NO_HOLE zeros, which nobody had trimmed, got errno {errno}"


main(case)
