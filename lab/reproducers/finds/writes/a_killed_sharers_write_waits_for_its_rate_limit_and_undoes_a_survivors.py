#!/usr/bin/env python3
"""A killed sharer's write waits for the volume's rate limit, and later undoes a survivor's acknowledged write (P1, P78).

All nodes are up, the disks have room, the sockets are Unix sockets, and the volume has `--bandwidth 1M`.

1. Guest A has 16 writes of 1 MiB in flight, and is killed. Its gateway sees the hang-up at once.
2. 4 s later guest B overwrites the place of A's last write, and reads its data back.
3. B shuts down, and its host is detached. A's gateway is now alone with the volume.
4. B's host is attached again later, and reads that place.

With `control`, B's host stays attached.
"""

import time

from rig import WRITE, Cluster, M, Nbd, say
from writes_kit import IS_CONTROL, main

PLACE, SURVIVORS = 15 * M, b"B" * 4096


def case() -> str | None:
    with Cluster(gateways=2, capacity=[200 * M] * 6) as c:
        c.sh("volume", "create", "v", "--size", "16M")
        c.sh("volume", "limit", "v", "--bandwidth", "1M")
        a, b = (Nbd(c.attach("v", g, "--mode", "shared")) for g in (0, 1))
        assert not a.write(0, b"a" * 4096) and not b.write(4096, b"b" * 4096)

        for index in range(16):
            a.s.sendall(a.head(WRITE, index * M, M, index) + b"A" * M)
        time.sleep(0.5)
        a.s.close()
        time.sleep(4)

        assert not b.write(PLACE, SURVIVORS) and b.read(PLACE, 4096) == SURVIVORS
        say("B's write is acknowledged; requests of the dead guest:", c.metric(0, "requests_in_progress"))
        if not IS_CONTROL:
            c.sh("volume", "detach", "v", "--node", "g1")
        c.wait(lambda: c.metric(0, "requests_in_progress") == 0)

        found = Nbd(c.attach("v", 1, "--mode", "shared")).read(PLACE, 4096)
        if found != SURVIVORS:
            return f"a guest that had been dead for 15 s has undone an acknowledged write: it reads {found[:4]}"


main(case)
