"""Three managers and three members of etcd. The first member becomes slow, and answers after 1.7 s. The others answer at once.

Within 75 s, an admin must be able to create a volume, and a guest whose gateway restarts must be able to read (P22, P54).

`control` has no delay. A number gives another: with 3 the member is given up, and all is well.
"""

import os
import sys

from outside_kit import EtcdSite, Relay, main, what_fails
from rig import M, Nbd, say


class Relayed(EtcdSite):
    def endpoint(self, member, manager=None):
        return super().endpoint(member) if member else f"https://{self._address(90)}"


def case(control):
    port = int(os.environ.get("PORT", "26100"))
    relay = Relay(port + 90, port + 60)
    with Relayed(capacity=[256 * M] * 6) as c:
        uri = c.volume("a", "64M")
        assert Nbd(uri).write(0, b"x" * 4096) == 0
        relay.delay = 0 if control else float([*sys.argv, 1.7][1]) / 2
        failed = what_fails(c, uri)
        assert c.etcdctl("endpoint", "health").returncode == 0
        say(
            "a manager has taken the lead",
            c.terms(),
            "times;",
            c.log("m0").count("a server is down"),
            "times a server counted as down",
        )
        return failed and f"beside one slow member of three, no {' and no '.join(failed)} succeeded in 75 s"


main(case)
