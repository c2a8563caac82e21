#!/usr/bin/env python3
"""A sharer's client is killed while its write waits for an absent manager. The write later undoes a survivor's (P1, P78).

The disks have room, all servers are up, the sockets are Unix sockets, and the settings are the defaults.

1. The manager is stopped. Guest A writes one block again and again, until its share of the log is used up and a write waits.
2. A is killed, as a cluster fences a member. Its gateway sees the hang-up at once.
3. 25 s later, guest B overwrites that block in its own share of the log, and reads its data back.
4. The manager starts, nobody writes, and B reads the block again.

With `control`, the manager runs throughout, and A is killed right after it has sent a further write.
"""

import time

from rig import WRITE, Cluster, M, Nbd, say
from writes_kit import IS_CONTROL, main

SIZE = 256 << 10
DEAD, SURVIVORS = b"A" * SIZE, b"B" * SIZE


def case() -> str | None:
    with Cluster(gateways=2, capacity=[100 * M] * 6) as c:
        c.sh("volume", "create", "v", "--size", "16M")
        uris = [c.attach("v", g, "--mode", "shared") for g in (0, 1)]
        a, b = map(Nbd, uris)
        assert not a.write(0, DEAD) and not b.write(M, b"b" * 4096)
        time.sleep(1)
        if not IS_CONTROL:
            c.kill("manager")

        a.s.settimeout(3)
        try:
            for count in range(3 if IS_CONTROL else 10_000):
                assert not a.write(0, DEAD)
        except TimeoutError:
            say(f"A's write number {count} waits")
        if IS_CONTROL:
            a.s.sendall(a.head(WRITE, 0, SIZE) + DEAD)
        a.s.close()
        time.sleep(25)

        b.s.settimeout(10)
        assert not b.write(0, SURVIVORS) and b.read(0, SIZE) == SURVIVORS
        say("B's write is acknowledged; requests of the dead guest:", c.metric(0, "requests_in_progress"))
        b.s.settimeout(60)
        if not IS_CONTROL:
            c.start("manager")
        c.wait(lambda: c.metric(0, "requests_in_progress") == 0)
        if b.read(0, SIZE) != SURVIVORS:
            return "a guest that had been dead for 25 s has undone an acknowledged write, once the manager was back"


main(case)
