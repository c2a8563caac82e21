"""`volume salvage NAME` acts on the volume that has the name, and says what that may lose (OPERATING; entry 2667).

1. An image is cloned and deleted, and a new volume gets its name.
2. A power cut destroys three disks. All nodes start again, three servers on new disks.
3. `status` says that "image" needs a salvage. The admin runs that, and it succeeds. So "image" must leave that list.

With `control` the new volume has another name.
"""

import re
import time

from rig import M, Nbd, say
from suspects_kit import IS_CONTROL, Site, block, main, servers

NAME = "image2" if IS_CONTROL else "image"


def needs_salvage(c):
    found = re.search(r"too few servers know the records of (.*)", c.run("status")[1])
    return found and NAME in found[1].split(", ")


def case():
    with Site(capacity=[96 * M] * 6) as c:
        assert not Nbd(c.volume("image", "16M")).write(0, block("old"))
        c.sh("volume", "detach", "image")
        c.sh("snap", "create", "image@v1")
        c.sh("volume", "clone", "image@v1", "web")
        c.sh("volume", "delete", "image", "--purge")
        c.sh("volume", "create", NAME, "--size", "16M")
        c.wait_ok()
        time.sleep(2)

        nodes = ["manager", *servers(6)]
        for name in nodes:
            c.kill(name)
        for name in servers(3):
            c.wipe(name)
        for name in nodes:
            c.start(name)
        time.sleep(5)
        c.accept_disks(servers(3))
        assert needs_salvage(c)

        say(c.sh("volume", "salvage", NAME, "--force"))
        end = time.time() + 15
        while needs_salvage(c):
            if time.time() > end:
                return "`volume salvage image --force` has succeeded, and the volume of that name was not salvaged"
            time.sleep(0.5)


main(case)
