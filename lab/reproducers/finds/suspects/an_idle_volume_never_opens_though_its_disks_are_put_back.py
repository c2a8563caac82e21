"""A detached volume never opens again, though every server is up with its own disk (P7, P24). No disk is lost.

1. A volume is written, and detached.
2. Three servers restart with their disks not mounted. The admin runs `status --wait-ok`, which says to put them back.
3. The admin stops the cluster, mounts the disks, and starts it again. The servers' heartbeats get through before
   the manager's own links to them, which is otherwise a race. The volume must be readable.

With `control`, the manager keeps running in step 3.
"""

import os
import re
import shutil
import sys
import time

from rig import M, Nbd, say
from suspects_kit import IS_CONTROL, Wired, block, main, servers, shown, within

DATA = block("acknowledged")


def attach(c):
    """The URI, whether or not the gateway can open the volume."""
    text = c.sh("volume", "attach", "v", "--node", "g0", "--wait", 10, check=False)
    say("attach:", text)
    found = re.search(r"nbd\+unix:\S+", text)
    return found and found[0]


def case():
    with Wired(capacity=[96 * M] * 6) as c:
        assert not Nbd(c.volume("v", "16M")).write(0, DATA)
        c.sh("volume", "detach", "v")
        c.wait_ok()
        time.sleep(2)

        disks = {name: f"{c.d}/disk{name[1:]}" for name in servers(3)}
        for name, disk in disks.items():
            c.stop(name)
            os.rename(disk, f"{disk}.true")
            os.mkdir(disk)
        for name in disks:
            c.start(name)
        time.sleep(3)
        say(*c.run("status", "--wait-ok", 10))

        nodes = ([] if IS_CONTROL or "--control" in sys.argv else ["manager"]) + servers(6)
        for name in nodes:
            c.stop(name)
        for disk in disks.values():
            shutil.rmtree(disk)
            os.rename(f"{disk}.true", disk)
        c.requests_held.update(("manager", it) for it in servers(6))
        for name in nodes:
            c.start(name)
        time.sleep(4)
        c.heal()
        uri = attach(c)
        read = within(30, uri, lambda disk: disk.read(0, 4096)) if uri else "nothing, since the attach fails"
        say(*c.run("status"))
        if read != DATA:
            say("salvage:", *c.run("volume", "salvage", "v"))
            return f"every server is up with its own disk, and a read gives: {shown(read)}"


main(case)
