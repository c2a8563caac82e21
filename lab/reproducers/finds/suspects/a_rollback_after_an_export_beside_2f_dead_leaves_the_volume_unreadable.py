#!/usr/bin/env python3
"""Two of six servers are dead. An admin exports a cleanly detached volume, and then rolls it back to a snapshot.
The volume must stay readable (P19), so the rollback is refused until a server is back.

With `control`, there is no export, and the rollback succeeds at once.
"""

from rig import M, Nbd, say
from suspects_kit import IS_CONTROL, Site, block, main

OLD, NEW = block("old"), block("new")


def case():
    with Site(gateways=2, capacity=[100 * M] * 6) as c:
        export = ["volume", "export", "v", f"{c.d}/v.raw", "--overwrite"]
        guest = Nbd(c.volume("v", "16M"))
        assert not guest.write(0, OLD)
        c.sh("snap", "create", "v@a")
        assert not guest.write(0, NEW)
        c.sh("volume", "detach", "v")
        c.wait(lambda: c.run(*export)[0] == 0)
        c.wait_ok()
        c.kill("s4")
        c.kill("s5")
        c.wait(lambda: len(c.servers_up()) == 4)

        if not IS_CONTROL:
            c.sh(*export)
        is_refused, said = c.run("snap", "rollback", "v@a", timeout=20)
        say("rollback:", is_refused, said)
        code, said = c.run("volume", "attach", "v", "--node", "g1", "--mode", "read-only", "--wait", 10)
        if code:
            return f"the detached volume can no longer be read: {said.splitlines()[-2]}"
        assert Nbd(said.split()[0], timeout=20).read(0, 4096) == (NEW if is_refused else OLD)
        assert not (is_refused and IS_CONTROL)

        if is_refused:
            c.sh("volume", "detach", "v")
            c.start("s4")
            c.wait(lambda: len(c.servers_up()) == 5)
            c.sh("snap", "rollback", "v@a")
            assert Nbd(c.attach("v", 1, "--mode", "read-only"), timeout=20).read(0, 4096) == OLD


main(case)
