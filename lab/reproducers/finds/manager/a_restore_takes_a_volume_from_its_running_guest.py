"""A guest runs on a volume that was attached before the back-up, and is never detached. After the back-up another host
reads the volume now and then (attach read-only, detach), 70 times. The manager is lost, and restored. The servers are
paused for its first 3 s, so the gateway is the first to reach it. The guest must carry on.

With `twice`, the volume has two sharers and nobody reads it, but the same back-up is restored twice.
With `control`, the gateway is paused in place of the servers.
"""

import sys
import time

from manager_kit import Site, main, within
from rig import M, Nbd, say


def case(control):
    with Site(gateways=2, capacity=[512 * M] * 6) as c:
        c.must("volume", "create", "web", "--size", "16M")
        twice = "twice" in sys.argv
        uris = [c.attach("web", g, "--mode", "shared") for g in (0, 1)] if twice else [c.attach("web")]
        guest = Nbd(uris[0])
        assert guest.write(0, b"a" * 4096) == 0
        c.back_up()
        if twice:
            c.restore()
            c.must("manager", "resume")
        else:
            for _ in range(70):
                assert Nbd(c.attach("web", 1, "--mode", "read-only")).read(0, 4096) == b"a" * 4096
                c.must("volume", "detach", "web", "--node", "g1")
        assert guest.write(0, b"b" * 4096) == 0
        time.sleep(3)

        late = ["g0"] if control else [f"s{index}" for index in range(6)]
        c.pause(*late)
        c.restore()
        time.sleep(3)
        c.resume(*late)
        c.must("manager", "resume")
        c.confirm_names()
        time.sleep(2)
        say(c.must("volume", "list"))
        write = within(60, lambda: guest.write(0, b"c" * 4096))
        again = within(10, lambda: Nbd(uris[0]).read(0, 4096)[:1])
        if write != 0:
            return f"the guest has lost its volume: its write ends with {write}, and a new connection with {again}"


main(case)
