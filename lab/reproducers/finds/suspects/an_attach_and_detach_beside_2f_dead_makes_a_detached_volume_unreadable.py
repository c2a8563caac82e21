#!/usr/bin/env python3
"""Two of six servers are dead, and the manager knows it. A cleanly detached volume is attached, read, and detached again.
Nobody writes, and both commands succeed. From then on no host can read the volume, nor can it be exported (P19).

With `shared`, that attachment has `--mode shared`. With `control`, it only reads.
"""

import sys

from rig import M, Nbd, say
from suspects_kit import IS_CONTROL, Site, block, main

DATA = block("data")
MODE = "read-only" if IS_CONTROL else "shared" if "shared" in sys.argv else "exclusive"


def case():
    with Site(gateways=2, capacity=[100 * M] * 6) as c:
        assert not Nbd(c.volume("v", "16M")).write(0, DATA)
        c.sh("volume", "detach", "v")
        c.wait(lambda: c.run("volume", "export", "v", f"{c.d}/before.raw", "--overwrite")[0] == 0)
        c.wait_ok()
        c.kill("s4")
        c.kill("s5")
        c.wait(lambda: len(c.servers_up()) == 4)

        assert Nbd(c.attach("v", 0, "--mode", MODE, "--wait", 20), timeout=20).read(0, 4096) == DATA
        say("detach:", c.sh("volume", "detach", "v"))

        code, said = c.run("volume", "attach", "v", "--node", "g1", "--mode", "read-only", "--wait", 20)
        if code:
            return f"nobody has written, but the detached volume can no longer be read: {said.splitlines()[-2]}"
        assert Nbd(said.split()[0], timeout=20).read(0, 4096) == DATA


main(case)
