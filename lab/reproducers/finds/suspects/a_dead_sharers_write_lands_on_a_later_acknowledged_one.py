"""A sharer's acknowledged write is undone, half a minute later, by a write of a host that had died before it began (P78, P1).

No server is faulty. This is what a cluster file system does when it fences a host by power-off and replays its journal.

1. Host A's write reaches three of the log's six members. A is killed, and stays dead.
2. Host B, to which one of those three answers a little late, reads the block. It gets the old data.
3. B overwrites the block, which is acknowledged, and reads its data back.
4. The network is perfect again, and nobody writes. After the steward's routine close, B must still read its data.

A's and B's entries get the same timestamp, so their digests decide. Twelve volumes make it all but sure that one shows it.
With `control`, the admin detaches the dead host after step 1.
"""

import time

from rig import WRITE, M, Nbd, say
from suspects_kit import IS_CONTROL, Wired, block, main, servers, shown

OLD, DEAD, NEW = block("old"), block("the dead host's"), block("the survivor's")
NAMES = [f"v{index}" for index in range(12)]


def case():
    with Wired(gateways=2, capacity=[200 * M] * 6) as c:
        a, b = [], []
        for name in NAMES:
            c.sh("volume", "create", name, "--size", "1M")
            uris = [c.attach(name, g, "--mode", "shared") for g in (0, 1)]
            a.append(Nbd(uris[0]))
            b.append(Nbd(uris[1]))
            assert not b[-1].write(4096, OLD) and not a[-1].write(0, OLD)
        c.wait_ok()
        assert all(it.read(0, 4096) == OLD for it in a + b)

        # A's first round reaches all members, and its second only s0, s1 and s2.
        c.answers_held.update(("g0", it) for it in servers(6))
        for disk in a:
            disk.s.sendall(disk.head(WRITE, 0, 4096) + DEAD)
        time.sleep(0.3)
        c.requests_held.update(("g0", it) for it in servers(3, 6))
        c.answers_held.clear()
        time.sleep(0.5)
        c.kill("g0")
        c.cut(*c.requests_held)
        time.sleep(2)
        for name in NAMES * IS_CONTROL:
            c.sh("volume", "detach", name, "--node", "g0")

        c.answers_held.add(("g1", "s0"))
        before = [it.read(0, 4096) for it in b]
        assert not any(it.write(0, NEW) for it in b) and all(it.read(0, 4096) == NEW for it in b)
        c.answers_held.clear()
        say("after A's death, B has read", *{shown(it) for it in before}, "and has written and read back", shown(NEW))

        time.sleep(35)
        after = [it.read(0, 4096) for it in b]
        if undone := [it for it in after if it != NEW]:
            return f"on {len(undone)} of {len(NAMES)} volumes, B's acknowledged write now reads as {shown(undone[0])}"


main(case)
