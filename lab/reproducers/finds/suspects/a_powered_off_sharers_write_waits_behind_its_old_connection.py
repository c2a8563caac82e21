#!/usr/bin/env python3
"""A sharer's write waits behind one of its lost connection, and must not land after the sharer has gone (P1, P78).

1. A's gateway is cut off from the servers and the manager while A writes, so an entry is under way.
2. A loses its connection. Unless it is shut out, it connects again, sends a new write, and is killed.
3. B writes that place, and the cut heals.

In the control A keeps its first connection. With `unix`, A has a Unix socket, and says that it is leaving.
"""

import sys
import time

from doubts import unless_refused
from rig import WRITE, M, Nbd, say
from suspects_kit import IS_CONTROL, Wired, main, servers

PLACE, SURVIVORS = 12 * M, b"B" * 4096
IS_LOCAL, DISCONNECT = "unix" in sys.argv, 2


def case():
    with Wired(gateways=2, capacity=[400 * M] * 6, tcp=not IS_LOCAL) as c:
        c.sh("volume", "create", "v", "--size", "16M")
        uris = [c.attach("v", g, "--mode", "shared") for g in (0, 1)]
        a, b = map(Nbd, uris)
        assert not a.write(0, b"a" * 4096) and not b.write(M, b"b" * 4096)
        time.sleep(1)

        # The first round's answers are held until the second round's requests can be.
        links = [("g0", name) for name in servers(6)]
        c.answers_held.update(links)
        a.s.sendall(a.head(WRITE, 0, 4096) + b"A" * 4096)
        time.sleep(0.5)
        c.requests_held.update([*links, ("g0", "manager")])
        c.answers_held.clear()
        time.sleep(0.5)
        c.cut(*c.requests_held)

        if not IS_CONTROL:
            a.s.close()
            a = unless_refused(uris[0])
        if a:
            a.s.sendall(a.head(WRITE, PLACE, 4096, 1) + b"A" * 4096)
            time.sleep(0.5)
            a.s.sendall(a.head(DISCONNECT, 0, 0) * IS_LOCAL)
            a.s.close()

        assert not b.write(PLACE, SURVIVORS) and b.read(PLACE, 4096) == SURVIVORS
        say("B's write is acknowledged")
        c.heal()
        c.wait(lambda: c.metric(0, "requests_in_progress") == 0)
        time.sleep(3)
        if b.read(PLACE, 4096) != SURVIVORS:
            return "a guest that had gone has undone an acknowledged write"


main(case)
