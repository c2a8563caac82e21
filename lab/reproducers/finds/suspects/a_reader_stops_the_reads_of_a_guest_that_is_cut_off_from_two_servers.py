#!/usr/bin/env python3
"""A running guest's host cannot reach two of six servers, and the guest reads on. A reader comes and goes, and the guest
must read on (P19, as its host sees it).

With `uncommitted`, the guest has a write that it cannot commit, so the steward deposes it for the reader.
With `control`, the two servers are dead for everybody.
"""

import sys
import time

from rig import M, Nbd
from suspects_kit import IS_CONTROL, Background, Wired, block, main, shown

DATA, AWAY = block("data"), ["s4", "s5"]


def case():
    with Wired(manager_toml="holder_grace_seconds = 10", gateways=2, capacity=[100 * M] * 6) as c:
        guest = Nbd(c.volume("v", "16M"))
        assert not guest.write(0, DATA)
        c.wait_ok()
        assert not guest.write(0, DATA)
        if "uncommitted" not in sys.argv:
            c.sh("snap", "create", "v@committed")
        for server in AWAY:
            c.kill(server) if IS_CONTROL else c.cut(("g0", server))
        assert guest.read(0, 4096) == DATA

        reader = Nbd(c.attach("v", 1, "--mode", "read-only"))
        got = Background(reader.read, 0, 4096).result(20)
        assert got == DATA or IS_CONTROL and "uncommitted" in sys.argv
        c.run("volume", "detach", "v", "--node", "g1")
        time.sleep(3)
        if (got := Background(guest.read, 0, 4096).result(20)) != DATA:
            return f"a running, exclusive guest's read has {shown(got)} in 20 s, though its host reaches four servers"


main(case)
