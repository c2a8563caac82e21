#!/usr/bin/env python3
"""Three servers start with their disks not mounted, beside an idle, running guest. 10 s later the admin stops them, and
puts the disks back, as OPERATING.md says. The volume is detached meanwhile. Every true disk is then in place and all nodes
run, but no host can open the volume, and `status` asks for the disks that are there (P9, P67).

With `restart`, the guest's gateway restarts in place of the detach. With `control`, the servers stay down until their disks
are back. With `stay`, the holder keeps the volume, and all is well too.
"""

import os
import shutil
import sys
import time

from rig import Nbd, say
from suspects_kit import IS_CONTROL, Site, block, main, within

DATA, UNMOUNTED = block("data"), [0, 1, 2]


def case():
    with Site(gateways=2, capacity=[100 << 20] * 6) as c:
        uri = c.volume("v", "16M")
        assert not Nbd(uri).write(0, DATA)
        c.wait_ok()
        for index in UNMOUNTED:
            c.kill(f"s{index}")
        for index in [] if IS_CONTROL else UNMOUNTED:
            os.rename(f"{c.d}/disk{index}", f"{c.d}/true{index}")
            os.mkdir(f"{c.d}/disk{index}", 0o700)
            c.start(f"s{index}")
        time.sleep(10)

        for index in [] if IS_CONTROL else UNMOUNTED:
            c.kill(f"s{index}")
            shutil.rmtree(f"{c.d}/disk{index}")
            os.rename(f"{c.d}/true{index}", f"{c.d}/disk{index}")
        if "restart" in sys.argv:
            c.restart("g0")
        elif "stay" not in sys.argv:
            c.sh("volume", "detach", "v", "--wait", 0)
        for index in UNMOUNTED:
            c.start(f"s{index}")
        c.wait(lambda: len(c.servers_up()) == 6)

        if not {"restart", "stay"} & set(sys.argv):
            code, said = c.run("volume", "attach", "v", "--node", "g1", "--wait", 25)
            uri = None if code else said.split()[0]
        if not uri or within(25, uri, lambda disk: disk.write(4096, DATA) or disk.read(0, 4096)) != DATA:
            say(c.run("status")[1], c.run("volume", "salvage", "v")[1], c.run("volume", "show", "v")[1])
            return "every true disk is back, but the volume does not open"


main(case)
