"""A dead sharer's write appears after the survivor has read the old data. The manager runs, and nobody lies (GUESTS; 2302).

GUESTS: "What a survivor then reads stays". The README's one exception needs the manager to be away.

1. Hosts A and B share many volumes. A dies, with a write to each at s0, s1 and s2.
2. s0 pauses for a few seconds, and B reads the block of each volume.
3. s0 goes on, nobody writes, and B reads the blocks again.

The steward closes 32 logs at once, and each close waits 2 s for s0. A reader whose close has not begun within 3 s takes
the manager for absent, and passes over the entry. With `--control`, s0 does not pause.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig import WRITE, M, Nbd, say
from suspects_kit import Background, Wired, block, main, servers, shown

IS_CONTROL = bool({"control", "--control"} & set(sys.argv))
OLD, DEAD = block("old"), block("the dead host's")
VOLUMES = next((int(it) for it in sys.argv if it.isdigit()), 128)


def read_all(disks):
    reads = [Background(disk.read, 0, 4096) for disk in disks]
    found = [read.result(60) for read in reads]
    assert set(found) <= {OLD, DEAD}, {shown(it) for it in found}
    return found


def case():
    with Wired(gateways=2, capacity=[600 * M] * 6) as c:

        def share(name):
            c.sh("volume", "create", name, "--size", "1M")
            return list(map(Nbd, [c.attach(name, g, "--mode", "shared") for g in (0, 1)]))

        with ThreadPoolExecutor(8) as pool:
            a, b = zip(*pool.map(share, [f"v{index}" for index in range(VOLUMES)]))
            c.wait_ok()
            assert not any(pool.map(lambda disk: disk.write(4096, OLD), b))
            assert not any(pool.map(lambda disk: disk.write(0, OLD), a))
        assert set(read_all(a + b)) == {OLD}

        c.answers_held.update(("g0", it) for it in servers(6))
        for disk in a:
            disk.s.sendall(disk.head(WRITE, 0, 4096) + DEAD)
        time.sleep(0.4)
        c.requests_held.update(("g0", it) for it in servers(3, 6))
        c.answers_held.clear()
        time.sleep(0.7)
        c.kill("g0")
        c.cut(*c.requests_held)
        time.sleep(1)

        say("A is dead")
        if not IS_CONTROL:
            c.pause("s0")
        before = read_all(b)
        c.resume("s0")
        say(f"B has read the old data on {before.count(OLD)} volumes")
        time.sleep(3)
        if changed := [(old, new) for old, new in zip(before, read_all(b)) if old != new]:
            old, new = map(shown, changed[0])
            return f"the manager runs, but on {len(changed)} of {VOLUMES} volumes B has read {old} and then {new}"


main(case)
