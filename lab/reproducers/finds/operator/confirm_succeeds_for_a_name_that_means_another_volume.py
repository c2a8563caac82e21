"""After a restore, `manager confirm NAME=ID` tells whether the name still means that volume (P86).

1. The manager is backed up while `web` is an image with a clone. The image is deleted, and a new volume gets its name.
2. After a restore, the admin confirms `web` with the id from the back-up's time. That must fail.

With `control`, the image has no clone.
"""

from operator_kit import IS_CONTROL, Site, main, pattern
from rig import M, Nbd, say


def play():
    with Site() as c:
        assert not Nbd(c.volume("web", "4M")).write(0, pattern("old", M))
        c.sh("snap", "create", "web@v1")
        if not IS_CONTROL:
            c.sh("volume", "clone", "web@v1", "heir")
        old = c.ask("volume", "show", "web")["id"]
        c.back_up()
        c.sh("volume", "delete", "web", "--force", "--purge")
        new = c.ask("volume", "create", "web", "--size", "4M")["id"]

        c.restore()
        c.sh("manager", "resume")
        status, output = c.run("manager", "confirm", f"web={old}")
        say(output, "; then:", c.run("volume", "attach", "web")[1])
        if not status:
            return f"`confirm web={old}` says {output!r}, and web is the volume {new}"


main(play)
