#!/usr/bin/env python3
"""A sharer's write of X runs out of space halfway. It must get no error, since QEMU would send it again.
It waits until another volume has been deleted.

  replaced   Meanwhile another sharer has read X in the first block, and written Y there. Y must stay.
  untouched  Nobody has. The write must succeed once there is room, and all of it must be there.
"""

from rig import *

X, Y = b"X" * (12 * M), b"Y" * 4096

with Cluster(gateways=2, capacity=[32 * M] * 6, gateway_toml="wait_for_room_seconds = 0") as c:
    hog, end = Nbd(c.volume("hog", "1G"), timeout=200), 0
    while not hog.write(end, b"h" * M):
        end += M
    assert hog.trim(0, len(X) * 2 // 3) == 0
    c.sh("volume", "detach", "hog")
    c.sh("volume", "create", "v", "--size", "256M")
    qemu, other = (Nbd(c.attach("v", gateway, "--mode", "shared"), timeout=200) for gateway in (0, 1))
    c.wait(lambda: other.write(0, bytes(4096)) == 0)

    qemu.s.sendall(Nbd.head(WRITE, 0, len(X)) + X)
    c.wait(lambda: "wait for room" in c.log("g0"))
    assert other.read(0, 4096) == X[:4096], "no part of the write has taken effect"
    if "replaced" in sys.argv:
        assert other.write(0, Y) == 0
    c.sh("volume", "delete", "hog", "--force")
    assert qemu.reply()[0] == 0, "the write has got an error"

    if "replaced" in sys.argv:
        verdict(other.read(0, 4096) != Y, "a repeated write took effect twice, over an acknowledged one")
    else:
        verdict(other.read(0, len(X)) != X, "the guest cannot go on")
