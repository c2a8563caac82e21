"""Two hosts share a volume. Another tenant has written most of the cluster's space and trimmed it all, and its host is
then paused. So the cluster holds no data, and the manager needs a while to win the quota back.

Host A sends one write of 8 MiB. Host B reads its first block, finds A's bytes, and overwrites them. That is acknowledged,
and read back. B's bytes must still be there when A's write has ended (P1, P2, P78). All settings are the defaults, no
admin acts, and no guest gets an error.

With `unpaused`, the other tenant's host runs on. With `control`, there is no other tenant.
"""

import os
import sys

from rig import Cluster, M, Nbd, say
from sharing_kit import IS_CONTROL, Background, main

A, B = b"A" * 4096, b"B" * 4096


def case():
    with Cluster(gateways=3, capacity=[96 * M] * 6) as c:
        c.sh("volume", "create", "v", "--size", "1G")
        a, b = (Nbd(c.attach("v", g, "--mode", "shared")) for g in (0, 1))

        if not IS_CONTROL:
            other = Nbd(c.volume("other", "1G", g=2))
            for at in range(0, 232 * M, 4 * M):
                assert other.write(at, os.urandom(4 * M)) == 0
            assert other.trim(0, 1024 * M) == 0
            if "unpaused" not in sys.argv:
                c.pause("g2")

        write = Background(a.write, 0, A * 2048)
        c.wait(lambda: b.read(0, 4096) == A)
        assert b.write(0, B) == 0
        say("B has read A's bytes, overwritten them, and reads", b.read(0, 4096)[:4])

        assert write.ends_within(90)
        found = [disk.read(0, 4096) for disk in (a, b)]
        say(f"A's write has ended with errno {write.result}; A and B now read", [it[:4] for it in found])
        if found != [B, B]:
            return "B read A and wrote B, and the block is A again: one write of A took effect twice"


main(case)
