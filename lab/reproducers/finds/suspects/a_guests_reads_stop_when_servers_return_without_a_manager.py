#!/usr/bin/env python3
"""Two of six servers are paused, and a guest starts on a detached volume. It reads, also after the manager has died.
Then the two servers go on, and its reads hang until a manager is back (P43).

With `control`, the two servers stay paused.
"""

import time

from rig import M, Nbd
from suspects_kit import IS_CONTROL, Background, Site, block, main, shown

DATA = block("data")


def case():
    with Site(capacity=[100 * M] * 6) as c:
        assert not Nbd(c.volume("v", "16M")).write(0, DATA)
        c.sh("volume", "detach", "v")
        c.wait(lambda: c.run("volume", "export", "v", f"{c.d}/before.raw", "--overwrite")[0] == 0)
        c.wait_ok()
        c.pause("s4", "s5")
        c.wait(lambda: len(c.servers_up()) == 4)

        guest = Nbd(c.attach("v", 0, "--wait", 30))
        assert guest.read(0, 4096) == DATA
        c.kill("manager")
        assert guest.read(0, 4096) == DATA

        if not IS_CONTROL:
            c.resume("s4", "s5")
        time.sleep(5)
        read = Background(guest.read, 0, 4096)
        if read.result(20) != DATA:
            before = shown(read.outcome)
            c.start("manager")
            return f"a running guest's read has {before} in 20 s with all servers up; with a manager: {shown(read.result(30))}"


main(case)
