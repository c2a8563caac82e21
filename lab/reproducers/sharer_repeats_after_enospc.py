#!/usr/bin/env python3
"""A sharer's write of X runs out of space halfway. Its client does what QEMU does by default: it flushes, and sends the
write again whenever it is continued. That happens once on full disks, and twice after another volume has been deleted.

  replaced   Meanwhile another sharer has read X in the first block, and written Y there. Y must stay.
  untouched  Nobody has. The write must succeed once there is room, and all of it must be there.
"""

import errno

from rig import *

X, Y = b"X" * (12 * M), b"Y" * 4096


def repeat(qemu: Nbd) -> int:
    qemu.s.sendall(Nbd.head(FLUSH, 0, 0))
    assert qemu.reply()[0] == 0
    return qemu.write(0, X)


with Cluster(gateways=2, capacity=[32 * M] * 6, gateway_toml="wait_for_room_seconds = 0") as c:
    hog, end = Nbd(c.volume("hog", "1G"), timeout=200), 0
    while not hog.write(end, b"h" * M):
        end += M
    assert hog.trim(0, len(X) * 2 // 3) == 0
    c.sh("volume", "detach", "hog")
    c.sh("volume", "create", "v", "--size", "256M")
    qemu, other = (Nbd(c.attach("v", gateway, "--mode", "shared"), timeout=200) for gateway in (0, 1))
    c.wait(lambda: other.write(0, bytes(4096)) == 0)

    assert qemu.write(0, X) == errno.ENOSPC
    assert other.read(0, 4096) == X[:4096], "no part of the write has taken effect"
    if "replaced" in sys.argv:
        assert other.write(0, Y) == 0
    outcomes = [repeat(qemu)]
    c.sh("volume", "delete", "hog", "--force")
    outcomes += [repeat(qemu), repeat(qemu)]
    say("the copies have ended with", outcomes)

    if "replaced" in sys.argv:
        verdict(other.read(0, 4096) != Y, "a repeated write took effect twice, over an acknowledged one")
    else:
        verdict(outcomes != [errno.ENOSPC, 0, 0] or other.read(0, len(X)) != X, "the guest cannot go on")
