#!/usr/bin/env python3
"""Two of six servers hang, and a guest starts on a cleanly detached volume. The manager stalls for some seconds before it
has missed them. The guest only reads, and is detached. Nobody can read the volume after that (P19).

With `control`, the manager does not stall. With `cut`, it does not either, but the guest's host loses the two servers
eight seconds before they hang.
"""

import re
import sys
import time

from rig import M, Nbd, say
from suspects_kit import IS_CONTROL, Background, Wired, block, main, shown, within

DATA, AWAY, IS_CUT = block("data"), ["s4", "s5"], "cut" in sys.argv


def case():
    with Wired(gateways=2, capacity=[100 * M] * 6) as c:
        assert not Nbd(c.volume("v", "16M")).write(0, DATA)
        c.sh("volume", "detach", "v")
        c.wait_ok()

        if IS_CUT:
            c.cut(*(("g0", server) for server in AWAY))
        else:
            c.pause(*AWAY)
        attach = Background(c.attach, "v", 0, "--wait", 40)
        c.wait(lambda: c.log("g0").count("(Exclusive)") == 2)
        time.sleep(0.7)
        if not IS_CUT and not IS_CONTROL:
            c.pause("manager")
        time.sleep(7.5)
        c.resume("manager")
        c.pause(*AWAY * IS_CUT)
        assert Nbd(attach.result(45)).read(0, 4096) == DATA
        c.sh("volume", "detach", "v")

        code, said = c.run("volume", "attach", "v", "--node", "g1", "--mode", "read-only", "--wait", 25)
        got = said if code else within(20, re.search(r"nbd\S+", said)[0], lambda disk: disk.read(0, 4096))
        if got != DATA:
            say(shown(got), c.run("status")[1])
            return "a guest that has written nothing has left a cleanly detached volume unreadable beside 2f hung servers"


main(case)
