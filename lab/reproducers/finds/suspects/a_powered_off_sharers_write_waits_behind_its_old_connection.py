#!/usr/bin/env python3
"""A sharer's write waits behind one of its lost connection. Neither the 16 s nor the 20 s run there (P1, P78).

The settings are the defaults over TCP, and there is no proxy. It needs `nft`, and a network namespace of its own.

1. A's gateway is cut off from the servers and the manager while A writes, so an entry is under way.
2. A loses its connection, connects again, and sends a new write. Its host is then powered off.
3. 25 s later B writes that place, and the cut heals.

In the control A keeps its first connection. `direct` sets `behind_proxy = false`. With `unix`, A says that it is leaving and exits.
"""

import subprocess
import sys
import time

from rig import WRITE, M, Nbd, say
from suspects_kit import IS_CONTROL, Wired, main, servers

PLACE, SURVIVORS = 12 * M, b"B" * 4096
IS_LOCAL, DISCONNECT = "unix" in sys.argv, 2


def power_off(client):
    port = client.s.getsockname()[1]
    rules = f"tcp sport {port} drop; tcp dport {port} drop;"
    table = f"table ip off {{ chain input {{ type filter hook input priority 0; {rules} }}; }}"
    subprocess.run(["nft", table], check=True)


def case():
    with Wired(gateways=2, capacity=[400 * M] * 6, tcp=not IS_LOCAL, direct="direct" in sys.argv) as c:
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
            a = Nbd(uris[0])
        a.s.sendall(a.head(WRITE, PLACE, 4096, 1) + b"A" * 4096)
        time.sleep(0.5)
        if IS_LOCAL:
            a.s.sendall(a.head(DISCONNECT, 0, 0))
            a.s.close()
        else:
            power_off(a)
        time.sleep(25)

        assert not b.write(PLACE, SURVIVORS) and b.read(PLACE, 4096) == SURVIVORS
        say("B's write is acknowledged")
        c.heal()
        c.wait(lambda: c.metric(0, "requests_in_progress") == 0)
        time.sleep(3)
        if b.read(PLACE, 4096) != SURVIVORS:
            return "a guest that had been gone for 25 s has undone an acknowledged write"


main(case)
