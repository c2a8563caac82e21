"""With 2f servers down, a cleanly detached volume must be readable, also after the manager has restarted (P19).

1. A volume is written and detached, and `status --wait-ok` succeeds.
2. Every node is killed. All start again, but for two of the six servers.
3. The volume must be attached for reading, and read.

With `--control` the manager outlasts the cut.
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

        cut = [name for name in c.p if not (IS_CONTROL and name == "manager")]
        for name in cut:
            c.kill(name)
        for name in set(cut) - {"s0", "s1"}:
            c.start(name)
        c.wait(lambda: admin(c, "server", "list")[0] == 0 and len(c.servers_up()) == 4)

        words = ["volume", "attach", "v", "--node", "g0", "--mode", "read-only", "--wait", PATIENCE_SECONDS]
        code, text = admin(c, *words)
        say(text[-250:], admin(c, "status")[1])
        if code or within(PATIENCE_SECONDS, text.split()[0], lambda disk: disk.read(0, M)) != pattern(0, M):
            return f"a cleanly detached volume cannot be read in {PATIENCE_SECONDS} s, with four of six servers up"


main(play)
