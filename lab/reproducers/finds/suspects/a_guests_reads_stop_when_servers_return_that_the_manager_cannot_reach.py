#!/usr/bin/env python3
"""Two of six servers are dead, and a guest starts on a detached volume. It reads. Then the two come back with their disks,
but are cut off from the manager, and the guest reads nothing (P19).

With `control`, they reach the manager.
"""

import time

from rig import M, Nbd
from suspects_kit import IS_CONTROL, Background, Wired, block, main, shown

DATA, AWAY = block("data"), ["s4", "s5"]


def case():
    with Wired(capacity=[100 * M] * 6) as c:
        assert not Nbd(c.volume("v", "16M")).write(0, DATA)
        c.sh("volume", "detach", "v")
        c.wait_ok()
        for server in AWAY:
            c.kill(server)
        c.wait(lambda: len(c.servers_up()) == 4)
        guest = Nbd(c.attach("v", 0, "--wait", 30))
        assert guest.read(0, 4096) == DATA

        for server in AWAY:
            if not IS_CONTROL:
                c.cut(("manager", server), (server, "manager"))
            c.start(server)
        time.sleep(8)
        if (got := Background(guest.read, 0, 4096).result(25)) != DATA:
            return f"a running, exclusive guest's read has {shown(got)} in 25 s, while the manager misses 2f servers"


main(case)
