"""With 2f servers down, a cleanly detached volume must stay readable, whoever has read it (P19).

1. A volume is written and detached, and `status --wait-ok` succeeds.
2. Two of the six servers fall silent, as in a rack's power cut. At once a reader is attached, reads, and is detached.
3. The volume must be attached for reading, and read.

With `--control` that reader waits until the manager has missed the two servers.
"""

import os

from rig import Cluster, M, Nbd, say
from slow_kit import IS_CONTROL, admin, main, pattern, within

PATIENCE_SECONDS = int(os.environ.get("PATIENCE", "65"))


def play():
    with Cluster(capacity=[200 * M] * 6) as c:
        assert not Nbd(c.volume("v", "16M")).write(0, pattern(0, M))
        c.sh("volume", "detach", "v")
        c.sh("status", "--wait-ok", 60)

        c.pause("s0", "s1")
        if IS_CONTROL:
            c.wait(lambda: len(c.servers_up()) == 4)
        assert Nbd(c.attach("v", 0, "--mode", "read-only")).read(0, M) == pattern(0, M)
        say(admin(c, "volume", "detach", "v", "--wait", 5))
        c.wait(lambda: len(c.servers_up()) == 4)

        words = ["volume", "attach", "v", "--node", "g0", "--mode", "read-only", "--wait", PATIENCE_SECONDS]
        code, text = admin(c, *words)
        say(text[-250:], admin(c, "status")[1], admin(c, "volume", "show", "v", "--json")[1])
        if code or within(PATIENCE_SECONDS, text.split()[0], lambda disk: disk.read(0, M)) != pattern(0, M):
            return f"a cleanly detached volume cannot be read in {PATIENCE_SECONDS} s, with four of six servers up"


main(play)
