#!/usr/bin/env python3
"""A sharer's gateway hangs, and the cluster fences the sharer by killing its guest. What a survivor writes must win (P1, P78).

The gateway is paused in a write's first round, so nothing of the write has left it, and nothing is in the network.
It goes on long after the guest's death. Unix sockets, default settings. With `control`, it goes on before the survivor writes.
"""

import time

from rig import WRITE, M, Nbd, say
from suspects_kit import IS_CONTROL, Wired, block, main, servers, shown

OLD, DEAD, SURVIVORS = block("old"), block("the dead guest's"), block("the survivor's")
VOLUMES = 8


def case():
    with Wired(gateways=2, capacity=[400 * M] * 6) as c:
        pairs = []
        for index in range(VOLUMES):
            c.sh("volume", "create", f"v{index}", "--size", "1M")
            a, b = map(Nbd, [c.attach(f"v{index}", g, "--mode", "shared") for g in (0, 1)])
            assert not b.write(4096, OLD) and not a.write(0, OLD)
            pairs.append((a, b))

        c.answers_held.update(("g0", it) for it in servers(6))
        for a, _ in pairs:
            a.s.sendall(a.head(WRITE, 0, 4096) + DEAD)
        time.sleep(0.3)
        c.pause("g0")
        c.heal()
        for a, _ in pairs:
            a.s.close()
        if IS_CONTROL:
            c.resume("g0")
        time.sleep(5)

        # A's number is below B's, since it is from an earlier time. But a read has the log closed, and A would then take another.
        assert all(b.read(0, 4096) == OLD for _, b in pairs[::2])
        for _, b in pairs:
            assert not b.write(0, SURVIVORS) and b.read(0, 4096) == SURVIVORS
        say("5 s after A's death, B has written the block and read it back")
        c.resume("g0")
        time.sleep(3)
        after = [b.read(0, 4096) for _, b in pairs]
        if undone := [it for it in after if it != SURVIVORS]:
            return f"a dead guest has undone an acknowledged write on {len(undone)} of {VOLUMES} volumes: B reads {shown(undone[0])}"


main(case)
