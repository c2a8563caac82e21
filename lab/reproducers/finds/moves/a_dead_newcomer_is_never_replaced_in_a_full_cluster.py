"""The leaver takes its seat back from a joiner that is dead or removed, and a removal ends (P26, P27).

1. A guest fills the cluster, so the admin adds s6, which is given shards. A throttle keeps those moves going.
2. s6 dies for good. The admin lifts the throttle, and runs `server remove s6 --force`.
3. The leavers still have all their data, so they must get their seats back, and s6 must be forgotten.

With `control` the guest leaves room.
"""

import errno

from moves_kit import IS_CONTROL, Moves, comes_true, main, pattern
from rig import M, Nbd, say


def play():
    settings = "grace_seconds = 3\nstall_seconds = 3"
    with Moves(settings, capacity=[64 * M] * 6, gateway_toml="wait_for_room_seconds = 3") as c:
        disk = Nbd(c.volume("v", "16M" if IS_CONTROL else "400M"))
        results = (disk.write(at, pattern(at, M)) for at in range(0, disk.size, M))
        assert next(filter(None, results), None) == (None if IS_CONTROL else errno.ENOSPC)
        c.sh("throttle", "64K")
        c.add_server(6, 128 * M)
        c.wait(lambda: c.server("s6")["rebuilt_bytes"])
        say(c.sh("server", "list"))

        c.kill("s6")
        c.sh("throttle", "off")
        c.sh("server", "remove", "s6", "--force")
        is_gone = comes_true(lambda: not c.server("s6"), 60)
        say(c.sh("status", check=False))
        if not is_gone:
            return "after 60 s the dead s6 still has its seats, though the leavers are up and have kept their copies"


main(play)
