"""A deleted parent's space comes back with its last clone, and a lost volume can be deleted (P153, P37; entry 2515).

1. An image is cloned, and then deleted.
2. A power cut destroys three disks. All nodes start again, three servers on new disks.
3. The admin deletes and salvages the lost clone. No volume is left, so the cluster must become `ok`.

With `--control` the image is deleted only in step 3.
"""

import sys
import time

from rig import M, Nbd, say
from suspects_kit import Site, block, main, servers

CONTROL = bool({"control", "--control"} & set(sys.argv))


def case():
    with Site(capacity=[96 * M] * 6) as c:
        assert not Nbd(c.volume("image", "16M")).write(0, block("data"))
        c.sh("volume", "detach", "image")
        c.sh("snap", "create", "image@v1")
        c.sh("volume", "clone", "image@v1", "web")
        if not CONTROL:
            c.sh("volume", "delete", "image", "--purge")
        c.wait_ok()
        time.sleep(2)

        nodes = ["manager", *servers(6)]
        for name in nodes:
            c.kill(name)
        for name in servers(3):
            c.wipe(name)
        for name in nodes:
            c.start(name)
        time.sleep(4)
        c.accept_disks(servers(3))

        for name in "web", "image":
            say("delete:", *c.run("volume", "delete", name, "--purge", "--wait", 1))
            say("salvage:", *c.run("volume", "salvage", name, "--force"))
        is_ill, _ = c.run("status", "--wait-ok", 20)
        say(c.run("status")[1])
        say(c.sh("df"))
        if is_ill:
            return "no volume is left and all servers are up, but the deleted image keeps the cluster unavailable"


main(case)
