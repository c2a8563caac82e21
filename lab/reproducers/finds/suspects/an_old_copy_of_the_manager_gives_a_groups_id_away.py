"""A volume is unreadable for good after the manager has run on an old copy for a few seconds (P1, P7). No server is faulty.

MANAGER.md, "Starting from outdated state", says what then still holds: no revision is signed twice, and the manager recovers.

1. A cluster has 18 servers and one volume. The manager's disk is snapshotted.
2. Alice's volume is created and written, on a new group.
3. The manager is rolled back, while the six servers of that group are paused. Twelve of 18 report, so Bob's volume can be created.
4. The six come back, and the admin resumes. Both guests must read their data.

With `copy`, the directory is copied as by `cp -a`, which the manager notices. With `control`, Bob's volume is created after step 4.
"""

import sys
import time

from rig import M, Nbd, say
from suspects_kit import IS_CONTROL, Site, block, main, shown, within

IS_SNAPSHOT, ALICES, BOBS = "copy" not in sys.argv, block("Alice's", M), block("Bob's", M)


def case():
    with Site(servers=18, capacity=[64 * M] * 18) as c:
        used = lambda: {it["name"] for it in c.ask("server", "list") if it["groups"]}
        c.sh("volume", "create", "first", "--size", "4M", "--code", "4+2")
        c.wait_ok()
        c.copy_running_state("old", IS_SNAPSHOT)
        c.wait(lambda: c.run("server", "list")[0] == 0 and len(c.servers_up()) == 18)

        before = used()
        assert not Nbd(c.volume("alice", "4M", "--code", "4+2")).write(0, ALICES)
        c.sh("volume", "detach", "alice")
        c.wait_ok()
        away = used() - before
        say("Alice's servers:", *away)

        c.kill("manager")
        c.pause(*away)
        c.copy_state("old", "mgr", IS_SNAPSHOT)
        c.start("manager")
        time.sleep(5)
        make_bobs = lambda: Nbd(c.volume("bob", "4M", "--code", "4+2")).write(0, BOBS)
        assert IS_CONTROL or not make_bobs()
        c.resume(*away)
        time.sleep(5)
        say("resume:", *c.run("manager", "resume", "--wait", 15))
        assert not IS_CONTROL or not make_bobs()
        say(*c.run("status", "--wait-ok", 10))

        assert within(20, c.attach("bob"), lambda disk: disk.read(0, M)) == BOBS
        read = within(65, c.attach("alice"), lambda disk: disk.read(0, M))
        say(*c.run("status"))
        say(c.sh("server", "list"))
        assert len(c.servers_up()) == 18
        if read != ALICES:
            return f"all 18 servers are up, no disk was touched, and a read of Alice's volume gives: {shown(read)}"


main(case)
