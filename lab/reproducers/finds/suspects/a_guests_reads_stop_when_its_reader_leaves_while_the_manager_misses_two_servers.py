#!/usr/bin/env python3
"""A guest has a reader. The manager is cut off from two of six servers, which the hosts still reach. The reader is
detached, and the guest reads nothing (P19, P43: with no manager at all it would read on).

With `control`, the two servers are dead for everybody.
"""

import time

from rig import M, Nbd, say
from suspects_kit import IS_CONTROL, Background, Wired, block, main, shown

DATA, AWAY = block("data"), ["s4", "s5"]


def case():
    with Wired(gateways=2, capacity=[100 * M] * 6) as c:
        guest = Nbd(c.volume("v", "16M"))
        assert not guest.write(0, DATA)
        assert Nbd(c.attach("v", 1, "--mode", "read-only")).read(0, 4096) == DATA
        assert not guest.write(0, DATA)
        c.wait_ok()
        for server in AWAY:
            if IS_CONTROL:
                c.kill(server)
            else:
                c.cut(("manager", server), (server, "manager"))
        c.wait(lambda: len(c.servers_up()) == 4)
        assert guest.read(0, 4096) == DATA

        c.sh("volume", "detach", "v", "--node", "g1")
        time.sleep(3)
        if (got := Background(guest.read, 0, 4096).result(25)) != DATA:
            say(c.run("status")[1])
            return f"a running, exclusive guest's read has {shown(got)} in 25 s, while the manager misses 2f servers"


main(case)
