"""A dead sharer's write appears after the survivor has read the old data. The manager and all servers run (GUESTS; 2302).

1. The link between s5 and the manager is cut. Host A dies, with its write at s0, s1 and s2.
2. s0 is cut off for a few seconds, and host B reads the block.
3. The network heals, nobody writes, and B reads it again.

B reaches the manager, but that hears only four members, and so begins no close. After 3 s B passes over the entry.
With `--control`, the link of s5 is not cut.
"""

import sys
import time

from rig import WRITE, M, Nbd, say
from suspects_kit import Background, Wired, block, main, servers, shown

IS_CONTROL = bool({"control", "--control"} & set(sys.argv))
OLD, DEAD = block("old"), block("the dead host's")


def case():
    with Wired(gateways=2, capacity=[200 * M] * 6) as c:
        c.sh("volume", "create", "v", "--size", "1M")
        a, b = map(Nbd, [c.attach("v", g, "--mode", "shared") for g in (0, 1)])
        assert not b.write(4096, OLD) and not a.write(0, OLD)
        c.wait_ok()
        assert a.read(0, 4096) == b.read(0, 4096) == OLD
        if not IS_CONTROL:
            c.cut(("s5", "manager"), ("manager", "s5"))

        c.answers_held.update(("g0", it) for it in servers(6))
        a.s.sendall(a.head(WRITE, 0, 4096) + DEAD)
        time.sleep(0.3)
        c.requests_held.update(("g0", it) for it in servers(3, 6))
        c.answers_held.clear()
        time.sleep(0.5)
        c.kill("g0")
        c.cut(*c.requests_held, ("g1", "s0"), ("s0", "manager"), ("manager", "s0"))
        c.wait(lambda: len(c.servers_up()) == 4 + IS_CONTROL)

        read = Background(b.read, 0, 4096)
        read.result(7)
        c.heal()
        before = read.result(60)
        assert before in (OLD, DEAD), before
        say("after A's death, B has read", shown(before))
        c.wait_ok()
        if (after := b.read(0, 4096)) != before:
            return f"the manager runs and nobody has written, but B has read {shown(before)} and then {shown(after)}"


main(case)
