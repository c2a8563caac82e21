"""A lost image that was deleted before its clones can be salvaged, so that the cluster heals (P153, P37; entry 2667).

1. After a back-up, an image is made, cloned and deleted. The back-up is restored, and all is well.
2. Later, a power cut destroys three disks. All nodes start again, three servers on new disks.
3. The admin deletes and salvages the clone, and salvages the image by the name that `status` gives it.
   No volume is left, so the cluster must become `ok`.

With `control` the back-up is made after the image was cloned.
"""

import re
import time

from rig import M, Nbd, say
from suspects_kit import IS_CONTROL, Site, block, main, servers


def case():
    with Site(capacity=[96 * M] * 6) as c:
        assert not Nbd(c.volume("first", "16M")).write(0, block("data"))
        c.sh("volume", "delete", "first", "--purge", "--force")
        c.back_up()
        assert not Nbd(c.volume("base", "16M")).write(0, block("data"))
        c.sh("volume", "detach", "base")
        c.sh("snap", "create", "base@v1")
        c.sh("volume", "clone", "base@v1", "web")
        if IS_CONTROL:
            c.back_up()
        c.sh("volume", "delete", "base", "--purge")
        c.restore()
        c.sh("manager", "resume")
        for volume in c.ask("volume", "list"):
            c.sh("manager", "confirm", f"{volume['name']}={volume['id']}")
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

        say("delete:", *c.run("volume", "delete", "web", "--purge", "--wait", 1))
        # The restore has found only a record without a name.
        unnamed = re.search(r"salvage.* (recovered-volume-\d+)", c.run("status")[1])
        for name in "web", unnamed[1] if unnamed else "base":
            code, text = c.run("volume", "salvage", name, "--force")
            if hint := re.search(r"manager confirm (\S+=\d+)", text):
                c.sh("manager", "confirm", hint[1])
                code, text = c.run("volume", "salvage", name, "--force")
            say("salvage:", code, text)
        is_ill, _ = c.run("status", "--wait-ok", 20)
        say(c.run("status")[1])
        assert not c.ask("volume", "list")
        if is_ill:
            return "no volume is left and all servers are up, but the cluster stays unavailable, and `salvage` does not know the image"


main(case)
