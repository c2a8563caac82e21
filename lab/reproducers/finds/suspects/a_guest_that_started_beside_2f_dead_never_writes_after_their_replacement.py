#!/usr/bin/env python3
"""Two of six servers die, and a guest starts on a cleanly detached volume. One of the two gets a new disk. The other is
replaced by a new server, and given up with `server remove --force`. Six servers run, and the guest's write never ends
(P7, P26, P27).

With `spares`, two new servers replace both after their grace, and no admin acts. With `control`, the first server
comes back with its own disk.
"""

import sys
import time

from rig import M, Nbd, say
from suspects_kit import IS_CONTROL, Background, Site, block, main

DATA, HAS_SPARES = block("data"), "spares" in sys.argv


def case():
    with Site(capacity=[100 * M] * 6, manager_toml="grace_seconds = 5\nmax_down = 2" * HAS_SPARES) as c:
        assert not Nbd(c.volume("v", "16M")).write(0, DATA)
        c.sh("volume", "detach", "v")
        c.wait_ok()
        c.kill("s4")
        c.kill("s5")
        c.wait(lambda: len(c.servers_up()) == 4)
        guest = Nbd(c.attach("v", 0, "--wait", 30))
        assert guest.read(0, 4096) == DATA

        c._add_server(6, 100 * M)
        if HAS_SPARES:
            c._add_server(7, 100 * M)
        else:
            if not IS_CONTROL:
                c.wipe("s4")
            c.start("s4")
        c.wait(lambda: len(c.servers_up()) == 6)
        if not HAS_SPARES:
            c.sh("server", "remove", "s5", "--force")
        time.sleep(8)
        if Background(guest.write, 0, block("new")).result(35) != 0:
            say(c.run("status")[1])
            return "six servers are up and the dead ones are replaced, but the guest's write has no answer in 35 s"


main(case)
