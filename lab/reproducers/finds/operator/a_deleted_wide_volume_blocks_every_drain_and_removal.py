"""Every drain and removal of a server ends (P27), if the servers that remain can hold all volumes.

1. Ten servers in ten racks have a volume at 4+2. The admin tries a volume at 8+2, and deletes it.
2. s9 is to be retired. Nine racks remain for a code that needs six.
3. If the drain is refused, s9 dies, and the admin gives up on it.

With `--control` the deleted volume has 4+2 too.
"""

from operator_kit import IS_CONTROL, Site, main, pattern
from rig import M, Nbd, say


def play():
    with Site(servers=10) as c:
        assert not Nbd(c.volume("v", "8M")).write(0, pattern(0, M))
        c.sh("volume", "create", "trial", "--size", "8M", "--code", "4+2" if IS_CONTROL else "8+2")
        c.sh("volume", "delete", "trial", "--purge")
        c.wait_ok()

        status, text = c.run("server", "drain", "s9")
        if status:
            c.kill("s9")
            say("remove --force:", *c.run("server", "remove", "s9", "--force", "--wait"))
            say("can-stop of another:", *c.run("server", "can-stop", "s0"))
            return f"the only volume has 4+2, yet one of ten servers cannot be drained: {text.splitlines()[0]}"


main(play)
