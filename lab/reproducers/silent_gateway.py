#!/usr/bin/env python3
"""A gateway falls silent towards the manager and the servers, and its guest's read hangs. `status` must show that.

With `unheard`, the manager restarts meanwhile, and so has never heard from the gateway. With `exits`, the gateway's process ends,
and a guest that reconnects would wait for it.
"""

import select

from rig import *

with Cluster() as c:
    guest = Nbd(c.volume("guest", "16M"))
    assert guest.write(0, b"A" * 4096) == 0
    c.sh("status", "--wait-ok", 60)

    c.kill("g0") if "exits" in sys.argv else c.pause("g0")
    time.sleep(1)
    if "unheard" in sys.argv:
        c.kill("manager")
        c.start("manager")
    if "exits" in sys.argv:
        time.sleep(30)
    else:
        guest.s.sendall(Nbd.head(READ, 0, 4096))
        assert not select.select([guest.s], [], [], 30)[0]
    health = json.loads(c.sh("status", "--json", check=False))["health"]
    # The wait for the servers does not wait for the gateway.
    c.sh("status", "--wait-ok", 60)
    verdict(health != "unavailable", f"a guest's request hangs, and the health is {health}")
