"""Blank disks that the manager has kept out must cost nothing once the former disks are back (P67, P1, P8).

1. A guest writes, and every node is killed, as in a power cut.
2. Three servers come back with empty data directories, as if their disks were not mounted.
3. `stonework status` says "put its former disk back", and the admin does so within seconds. Every disk is now exactly as
   it was at the cut, and nothing has been written meanwhile.
4. The guest must read its data.

With `control`, all servers come back with their disks at once. With `all`, all six first come back blank.
"""

import os
import shutil
import sys

from disks_kit import IS_CONTROL, admin, main, pattern, stop, within
from rig import Cluster, M, Nbd, say

BLANK = range(6) if "all" in sys.argv else range(3)
PATIENCE_SECONDS = int(os.environ.get("PATIENCE", "75"))


def play():
    with Cluster(capacity=[256 * M] * 6) as c:
        old, new = pattern("old", 4 * M), pattern("new", 4096)
        assert not Nbd(c.volume("v", "16M")).write(0, old)
        c.sh("volume", "detach", "v")
        c.sh("status", "--wait-ok", 60)
        uri = c.attach("v")
        assert not Nbd(uri).write(len(old), new)
        c.sh("status", "--wait-ok", 60)

        nodes = list(c.p)
        for name in nodes:
            c.kill(name)
        if not IS_CONTROL:
            for index in BLANK:
                os.rename(f"{c.d}/disk{index}", f"{c.d}/former{index}")
        for name in nodes:
            c.start(name)

        if not IS_CONTROL:
            c.wait(lambda: admin(c, "status")[1].count("is back with an empty") == len(BLANK))
            say(admin(c, "status")[1])
            for index in BLANK:
                stop(c, f"s{index}")
            for index in BLANK:
                shutil.rmtree(f"{c.d}/disk{index}")
                os.rename(f"{c.d}/former{index}", f"{c.d}/disk{index}")
                c.start(f"s{index}")
            say("the former disks are back")

        data = within(PATIENCE_SECONDS, uri, lambda disk: disk.read(0, len(old + new)))
        say(admin(c, "status")[1])
        assert len(c.servers_up()) == 6
        if data is None:
            return f"all six servers are up with their own intact disks, and the volume cannot be read in {PATIENCE_SECONDS} s"
        return data != old + new and "the volume has lost acknowledged data"


main(play)
