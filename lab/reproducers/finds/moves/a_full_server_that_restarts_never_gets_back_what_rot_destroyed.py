"""What a scrub finds is repaired, also on a full server that restarts before the repair (P25, P30).

1. The small s0 has all its parts of the volume "early". The volume "late" then fills it, and is written past it.
2. Some of those first parts rot, and `scrub` finds them. Under the throttle, their repair takes 13 s.
3. s0 is restarted by SIGTERM. 40 s later, "early" must read without two other servers.

With `control` s0 is not restarted.
"""

import json
import os
import time

from moves_kit import IS_CONTROL, Moves, main, pattern
from rig import M, Nbd, say


def play():
    with Moves("", capacity=[40 * M] + [128 * M] * 5) as c:
        late, early = Nbd(c.volume("late", "200M")), Nbd(c.volume("early", "32M"), timeout=30)
        data = pattern(0, early.size)
        # Many small segments, so that their repairs cannot all begin at once.
        assert not any(early.write(at, data[at : at + M]) for at in range(0, early.size, M))
        c.sh("status", "--wait-ok", 60)
        assert not any(late.write(at, pattern(at, M)) for at in range(0, late.size, M))
        c.wait(lambda: c.server("s0")["full"] and not c.server("s0")["in_sync_groups"])
        c.sh("throttle", "512K")
        time.sleep(5)

        with open(f"{c.d}/disk0/slots-0", "r+b") as slots:
            for at in range(5000, 10 * M, 100_000):
                os.pwrite(slots.fileno(), b"rot!", at)
            os.fsync(slots.fileno())
        assert json.loads(c.sh("scrub", "--json"))["damaged"]
        if not IS_CONTROL:
            c.p["s0"].terminate()
            c.p["s0"].wait()
            c.start("s0")
        time.sleep(40)
        say(c.sh("server", "list"))

        c.kill("s4")
        c.kill("s5")
        try:
            return early.read(0, len(data)) != data and "a read has returned wrong data"
        except TimeoutError:
            return "s0 has not got its rotted parts back, so a read hangs without two other servers"


main(play)
