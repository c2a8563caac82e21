"""A volume that awaits its deletion can be salvaged, and its name is then free (P37; entries 2514 and 2515).

1. Of twelve servers, six store a volume, and the other six have its log. Four of those are lost for good.
2. `volume delete` stays pending, since it needs a salvage.
3. Before that, the manager's `data_dir` is moved to another disk. With `restore`, a back-up is restored instead.
4. The admin does as the commands say: the salvage asks for `manager confirm`, which does not know the name.

With `--control` the manager is only restarted in step 3.
"""

import re
import shutil
import sys

from operator_kit import IS_CONTROL, Site, comes_true, main, pattern
from rig import M, Nbd, say


def play():
    with Site(servers=12, disk_bytes=64 * M) as c:
        assert not Nbd(c.volume("other", "4M")).write(0, pattern(0, 4096))
        lost = [it["name"] for it in c.ask("server", "list") if it["groups"]][:4]
        assert not Nbd(c.volume("web", "4M")).write(0, pattern(1, 4 * M))
        c.wait_ok()
        for name in lost:
            c.kill(name)
        for name in lost:
            c.sh("server", "remove", name, "--force")
        c.wait(lambda: "without them" in c.run("volume", "salvage", "web")[1])
        assert c.run("volume", "delete", "web", "--purge", "--force", "--wait", 1)[0] == 1

        if "restore" in sys.argv and not IS_CONTROL:
            c.back_up()
            c.restore()
        else:
            c.stop("manager")
            if not IS_CONTROL:
                shutil.move(f"{c.d}/mgr", f"{c.d}/old")
                shutil.copytree(f"{c.d}/old", f"{c.d}/mgr")
            c.start("manager")
        c.wait(lambda: c.run("manager", "resume", "--force", "--manager-key", f"{c.d}/manager.key")[0] == 0)
        c.confirm_names()

        c.wait(lambda: "just started" not in c.run("volume", "salvage", "web")[1])
        status, text = c.run("volume", "salvage", "web", "--force")
        say("salvage:", status, text)
        if hint := re.search(r"manager confirm (\S+=\d+)", text):
            say("confirm:", *c.run("manager", "confirm", hint[1]))
            say("salvage:", *c.run("volume", "salvage", "web", "--force"))
        if "restore" in sys.argv:
            # A restore may forget a deletion that has not succeeded, and MANAGER.md has the admin repeat it.
            comes_true(lambda: c.confirm_names() or c.run("volume", "delete", "web", "--purge", "--force", "--wait", 5)[0] in (0, 3), 20)
        if not comes_true(lambda: c.run("volume", "create", "web", "--size", "4M")[0] == 0, 15):
            say("delete:", *c.run("volume", "delete", "web", "--purge", "--force", "--wait", 1))
            return "the deletion never ends: the salvage demands a `manager confirm` that does not know the name"


main(play)
