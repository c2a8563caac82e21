"""Two hosts share a volume. The disks fill up amid one write of host A, which then waits for room.

Host B reads the first block of that write, finds A's bytes, and overwrites them. That is acknowledged, and read back.
An admin then deletes another volume, and A's write ends. B's bytes must stay (P1, P2, P78): A's write had taken effect
there before B's began. All settings are the defaults, and no node fails.

With `control`, the other volume is deleted before the disks are full, and B does the same amid a write that never waits.
"""

import os

from rig import Cluster, M, Nbd, say
from sharing_kit import IS_CONTROL, Background, main

LENGTH, A, B = 8 * M, b"A" * 4096, b"B" * 4096


def case():
    with Cluster(gateways=2, capacity=[96 * M] * 6) as c:
        other = Nbd(c.volume("other", "224M"))
        for at in range(0, 224 * M, 4 * M):
            assert other.write(at, os.urandom(4 * M)) == 0
        c.sh("volume", "detach", "other")

        c.sh("volume", "create", "v", "--size", "1G")
        a, b = (Nbd(c.attach("v", g, "--mode", "shared")) for g in (0, 1))
        if IS_CONTROL:
            c.sh("volume", "delete", "other")

        for at in range(0, 1024 * M, LENGTH):
            write = Background(a.write, at, A * (LENGTH // 4096))
            if IS_CONTROL and at == 32 * M:
                c.wait(lambda at=at: b.read(at, 4096) == A)
                break
            if not write.ends_within(6):
                break
            assert write.result == 0, write.result

        assert b.read(at, 4096) == A, "the disks filled up between two writes"
        say(f"A's write at {at >> 20} MiB is under way, and B reads its bytes in the first block")
        assert b.write(at, B) == 0 and b.read(at, 4096) == B
        say("B has overwritten that block, and read its own bytes back")

        if not IS_CONTROL:
            c.sh("volume", "delete", "other")
        assert write.ends_within(60) and write.result == 0, write.result
        found = [disk.read(at, 4096) for disk in (a, b)]
        say("A's write has ended; A and B now read", [it[:4] for it in found])
        if found != [B, B]:
            return "B read A, wrote B and read B, and the block is A again: one write of A took effect twice"


main(case)
