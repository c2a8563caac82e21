#!/usr/bin/env python3
"""The case of journal 2464 with a manager that has restarted. A dead sharer's write appears after the survivor has read
the old data, though the manager has been up and answering admins throughout that read (GUESTS: what a survivor reads stays).

1. Host A dies, with its write at s0, s1 and s2. s5 and s0 lose their links to the manager, and host B loses s0.
2. The manager restarts, and 15 s later B reads the block.
3. The links of s0 heal, nobody writes, and B reads it again.

With `control`, the manager does not restart.
"""

import time

from rig import WRITE, M, Nbd, say
from suspects_kit import IS_CONTROL, Background, Wired, block, main, servers, shown

OLD, DEAD = block("old"), block("the dead host's")


def case():
    with Wired(gateways=2, capacity=[200 * M] * 6) as c:
        c.sh("volume", "create", "v", "--size", "1M")
        a, b = map(Nbd, [c.attach("v", g, "--mode", "shared") for g in (0, 1)])
        assert not b.write(4096, OLD) and not a.write(0, OLD)
        c.wait_ok()
        assert a.read(0, 4096) == b.read(0, 4096) == OLD
        c.cut(("s5", "manager"), ("manager", "s5"))

        c.answers_held.update(("g0", it) for it in servers(6))
        a.s.sendall(a.head(WRITE, 0, 4096) + DEAD)
        time.sleep(0.3)
        c.requests_held.update(("g0", it) for it in servers(3, 6))
        c.answers_held.clear()
        time.sleep(0.5)
        c.kill("g0")
        links_of_s0 = [("g1", "s0"), ("s0", "manager"), ("manager", "s0")]
        c.cut(*c.requests_held, *links_of_s0)
        if not IS_CONTROL:
            c.restart("manager")
        time.sleep(15)
        assert len(c.servers_up()) == 4

        read = Background(b.read, 0, 4096)
        say("within 7 s, B has read", shown(read.result(7)))
        c.cuts.difference_update(links_of_s0)
        before = read.result(60)
        assert before in (OLD, DEAD), before
        c.wait(lambda: len(c.servers_up()) == 5)
        time.sleep(3)
        c.heal()
        c.wait_ok()
        if (after := b.read(0, 4096)) != before:
            return f"the manager runs and nobody has written, but B has read {shown(before)} and then {shown(after)}"


main(case)
