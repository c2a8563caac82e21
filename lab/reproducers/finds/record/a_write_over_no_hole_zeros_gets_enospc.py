"""A sharer preallocates 1 MiB from sector 63 on with NBD_CMD_FLAG_NO_HOLE, in a volume with blocks of 4 KiB. The other
sharer is detached, and the disks fill up. A write over those zeros must not fail for lack of space (P82).

With `control` there is no other sharer.
"""

import socket
import struct
import sys

from outcome import playing
from rig import WRITE, ZERO, Cluster, M, Nbd, say, verdict

START, NO_HOLE, DISCONNECT = 63 * 512, 2, 2


def write_and_leave(uri, offset, data):
    """Only a sharer that has left is told that the disks are full."""
    disk = Nbd(uri)
    disk.s.sendall(Nbd.head(WRITE, offset, len(data)) + data + Nbd.head(DISCONNECT, 0, 0))
    disk.s.shutdown(socket.SHUT_WR)
    return disk.reply()[0]


def main():
    with Cluster(gateways=2, capacity=[24 * M] * 6, gateway_toml="wait_for_room_seconds = 1") as c:
        c.sh("volume", "create", "v", "--size", "256M")
        guest, end = Nbd(uri := c.attach("v", 0, "--mode", "shared")), 2 * M
        if "control" not in sys.argv:
            Nbd(c.attach("v", 1, "--mode", "shared")).read(0, 512)
        guest.s.sendall(struct.pack(">IHHQQI", 0x25609513, NO_HOLE, ZERO, 0, START, M))
        assert not guest.reply()[0]
        if "control" not in sys.argv:
            c.sh("volume", "detach", "v", "--node", "g1")
        for size in (M, 64 << 10, 4096):
            while not write_and_leave(uri, end, b"f" * size):
                end += size
        errno = write_and_leave(uri, START, b"d" * M)
        say("the write over the zeros ended with errno", errno)
        verdict(errno, "a write over zeros that were written with NO_HOLE fails")


with playing():
    main()
