"""A cleanly detached volume has a reader. Two of six servers lose power. An admin detaches the reader and rolls the volume
back, before the manager calls those servers down. The volume must stay readable (P19).

With `control`, the rollback comes once they are called down. With `unchanged`, there is no rollback.
"""

import sys

from rig import M, Nbd, say
from suspects_kit import IS_CONTROL, Site, block, main

OLD, NEW = block("old"), block("new")


def case():
    with Site(gateways=2, capacity=[100 * M] * 6) as c:
        guest = Nbd(c.volume("v", "16M"))
        assert not guest.write(0, OLD)
        c.sh("snap", "create", "v@a")
        assert not guest.write(0, NEW)
        c.sh("volume", "detach", "v")
        c.wait_ok()
        assert Nbd(c.attach("v", 1, "--mode", "read-only")).read(0, 4096) == NEW

        c.pause("s4", "s5")
        c.sh("volume", "detach", "v")
        if IS_CONTROL:
            c.wait(lambda: len(c.servers_up()) == 4)
        if "unchanged" not in sys.argv:
            say("rollback:", c.run("snap", "rollback", "v@a", timeout=15))
        c.wait(lambda: len(c.servers_up()) == 4)
        code, said = c.run("volume", "attach", "v", "--node", "g1", "--mode", "read-only", "--wait", 15)
        if code:
            return f"the detached volume can no longer be read: {said.splitlines()[-2]}"
        assert Nbd(said.split()[0], timeout=20).read(0, 4096) in (OLD, NEW)


main(case)
