"""With 2f servers down, a running holder must go on reading, also after the manager has restarted (P19, P28).

The only setting is a short `grace_seconds`.

1. A guest writes its own volume, and `status --wait-ok` succeeds.
2. Two of the six servers die, and the manager restarts. The guest still reads.
3. Two spare servers join, and the manager replaces the dead ones in their groups.
4. The guest's read must end.

With `--control` the manager does not restart.
"""

import os
import time

from rig import Cluster, M, Nbd, say
from slow_kit import IS_CONTROL, admin, main, pattern

PATIENCE_SECONDS = int(os.environ.get("PATIENCE", "65"))


def restart_manager(c, servers):
    c.kill("manager")
    c.start("manager")
    c.wait(lambda: admin(c, "server", "list")[0] == 0 and len(c.servers_up()) == servers)


def play():
    with Cluster(capacity=[200 * M] * 6) as c:
        c.edit("manager", lambda text: f"grace_seconds = 3\n{text}")
        restart_manager(c, 6)
        disk = Nbd(c.volume("v", "16M"), timeout=PATIENCE_SECONDS)
        assert not disk.write(0, pattern(0, M))
        c.sh("status", "--wait-ok", 60)

        c.kill("s0")
        c.kill("s1")
        if not IS_CONTROL:
            restart_manager(c, 4)
        assert disk.read(0, M) == pattern(0, M)
        for index in (6, 7):
            c._add_server(index, 200 * M)

        try:
            for _ in range(40):
                time.sleep(0.5)
                assert disk.read(0, M) == pattern(0, M)
        except TimeoutError:
            return f"a running, exclusive guest's read has no answer in {PATIENCE_SECONDS} s, with six of eight servers up"
        finally:
            say(admin(c, "status")[1])


main(play)
