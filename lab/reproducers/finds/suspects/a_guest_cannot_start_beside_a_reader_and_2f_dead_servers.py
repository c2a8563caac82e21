#!/usr/bin/env python3
"""A detached volume has a reader, and two of six servers die. A guest cannot be attached there, not even to read (P19).

With `control`, the guest comes before the reader, and both read.
"""

import re

from rig import M, Nbd
from suspects_kit import IS_CONTROL, Site, block, main, shown, within

DATA = block("data")


def case():
    with Site(gateways=2, capacity=[100 * M] * 6) as c:
        assert not Nbd(c.volume("v", "16M")).write(0, DATA)
        c.sh("volume", "detach", "v")
        c.wait_ok()
        c.kill("s4")
        c.kill("s5")
        c.wait(lambda: len(c.servers_up()) == 4)

        def read_beside():
            assert Nbd(c.attach("v", 1, "--mode", "read-only")).read(0, 4096) == DATA

        if not IS_CONTROL:
            read_beside()
        code, said = c.run("volume", "attach", "v", "--node", "g0", "--wait", 20)
        if code:
            return f"a detached volume that only has a reader cannot be attached: {re.search('error: (.*)', said)[1]}"
        if IS_CONTROL:
            read_beside()
        if (got := within(20, re.search(r"nbd\S+", said)[0], lambda disk: disk.read(0, 4096))) != DATA:
            return f"the guest's read has {shown(got)}"


main(case)
