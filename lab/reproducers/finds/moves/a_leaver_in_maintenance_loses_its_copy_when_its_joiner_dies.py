"""A leaver is not `drained`, and keeps its copy, until its successor has all the data (P27; OPERATING, "Maintenance").

1. s0 is put into maintenance for an hour, and is drained onto s6. All shards move at once, under a throttle.
2. s0 is stopped. s6 then dies for good.
3. s0 comes back well within its hour, but after `grace_seconds`. It must still have its shards.

With `control` s0 is in maintenance, but is not stopped.
"""

import time

from moves_kit import IS_CONTROL, Moves, main, pattern
from rig import M, Nbd, say


def play():
    with Moves("grace_seconds = 3\nmoves_per_server = 8", capacity=[128 * M] * 6) as c:
        assert not Nbd(c.volume("v", "32M")).write(0, pattern(0, 32 * M))
        c.sh("volume", "detach", "v")
        c.sh("status", "--wait-ok", 60)
        c.sh("server", "maintenance", "start", "s0", "--for", "1h", "--wait", 60)
        c.sh("throttle", "16K")
        c.add_server(6, 128 * M, rack="r0")
        c.sh("server", "drain", "s0", "--no-wait")
        c.wait(lambda: c.server("s6")["groups"] == c.server("s1")["groups"])
        before = c.server("s0")["used_bytes"]

        if not IS_CONTROL:
            c.kill("s0")
        c.kill("s6")
        time.sleep(12)
        state = c.server("s0")["state"]
        if not IS_CONTROL:
            c.start("s0")
        c.wait(lambda: c.server("s0")["up"])
        time.sleep(5)
        say(c.sh("server", "list"))
        after = c.server("s0")["used_bytes"]
        if state == "drained" or after < before / 2:
            return f"s0 was {state} though its joiner had died, and has {after >> 10} of its {before >> 10} KiB"


main(play)
