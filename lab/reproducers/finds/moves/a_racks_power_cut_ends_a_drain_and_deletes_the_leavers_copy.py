"""A leaver is not `drained`, and keeps its copy, until its successor has all the data (P27; OPERATING, "Moves").

1. s0 is drained onto s6, its replacement in the same rack. All shards move at once, under a throttle.
2. That rack loses power for longer than `grace_seconds`, and comes back with both disks intact.
3. s0 must still have its shards, since s6 has next to nothing, and no other server could take them.

With `control` only s6 loses power.
"""

import time

from moves_kit import IS_CONTROL, Moves, comes_true, main, pattern
from rig import M, Nbd, say


def play():
    with Moves("grace_seconds = 3\nmoves_per_server = 8", capacity=[128 * M] * 6) as c:
        assert not Nbd(c.volume("v", "32M")).write(0, pattern(0, 32 * M))
        c.sh("volume", "detach", "v")
        c.sh("status", "--wait-ok", 60)
        c.sh("throttle", "16K")
        c.add_server(6, 128 * M, rack="r0")
        c.sh("server", "drain", "s0", "--no-wait")
        c.wait(lambda: c.server("s6")["groups"] == c.server("s1")["groups"])
        say(c.sh("server", "list"))

        rack = ["s6"] if IS_CONTROL else ["s0", "s6"]
        for name in rack:
            c.kill(name)
        time.sleep(12)
        for name in rack:
            c.start(name)
        c.wait(lambda: len(c.servers_up()) == 7)

        is_drained = comes_true(lambda: c.server("s0")["state"] == "drained", 15)
        time.sleep(3)
        say(c.sh("server", "list"))
        joiner = c.server("s6")
        if is_drained and joiner["in_sync_groups"] < joiner["groups"]:
            return f"s6 lacks its shards, yet `server drain s0` says: {c.sh('server', 'drain', 's0')}"


main(play)
