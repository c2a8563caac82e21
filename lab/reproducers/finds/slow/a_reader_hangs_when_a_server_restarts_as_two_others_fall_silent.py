"""With 2f servers down, a volume that was cleanly detached must stay readable for its only reader (P19, P42).

1. A volume is written and detached. A reader is attached and reads, and `status --wait-ok` succeeds.
2. A power cut hits three of the six servers. Two stay silent, and the third is back at once.
3. The reader's read must end.

With `--control` the third restarts only after the manager has missed the two.
"""

import os
import time

from rig import Cluster, M, Nbd, say
from slow_kit import IS_CONTROL, admin, main, pattern

PATIENCE_SECONDS = int(os.environ.get("PATIENCE", "65"))


def play():
    with Cluster(capacity=[200 * M] * 6) as c:
        assert not Nbd(c.volume("v", "16M")).write(0, pattern(0, M))
        c.sh("volume", "detach", "v")
        disk = Nbd(c.attach("v", 0, "--mode", "read-only"), timeout=PATIENCE_SECONDS)
        assert disk.read(0, M) == pattern(0, M)
        c.sh("status", "--wait-ok", 60)

        c.pause("s0", "s1")
        if IS_CONTROL:
            c.wait(lambda: len(c.servers_up()) == 4)
        c.kill("s2")
        c.start("s2")
        time.sleep(5)
        try:
            assert disk.read(0, M) == pattern(0, M)
        except TimeoutError:
            say(admin(c, "status")[1])
            return f"the only reader of a volume has no answer in {PATIENCE_SECONDS} s, with four of six servers up"


main(play)
