"""A volume can be deleted once the admin has given up on its log's lost servers (P37; OPERATING, `volume salvage`).

1. Of twelve servers, six store a volume, and the other six have its log, since its host's other volume is there.
2. Four of the log's servers are lost for good. All committed data is intact, and a salvage would work.
3. The admin has a back-up, and so deletes the volume, to create it anew. If that fails, the admin tries the salvage.

With `--control` the salvage comes before the deletion.
"""

from operator_kit import IS_CONTROL, Site, main, pattern
from rig import PURGE, M, Nbd, say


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

        if IS_CONTROL:
            c.sh("volume", "salvage", "web", "--force")
            c.wait(lambda: c.run("volume", "salvage", "web")[0] == 3)
        status, text = c.run("volume", "delete", "web", "--force", *PURGE, "--wait", 15)
        if status:
            say(text)
            say("salvage:", *c.run("volume", "salvage", "web", "--force"))
        status, text = c.run("volume", "create", "web", "--size", "4M")
        if status:
            return f"the deletion never ends, and no command can help it: {text.splitlines()[-2]}"


main(play)
