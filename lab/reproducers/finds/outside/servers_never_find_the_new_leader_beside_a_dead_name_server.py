"""Three managers on etcd, which the nodes know by short host names. resolv.conf lists two name servers, and two domains to search.

The first name server dies, so a lookup takes 10 s, and still succeeds. The leader is then restarted cleanly, and hands over at once.
Within 90 s, all six servers must count as up at the new leader, an admin must be able to create a volume, and a guest whose gateway restarts must be able to read (P22, P54).

`control` lets the name server live. `lone` has one manager, and passes.
etcd's members are given by their addresses. The script needs `unshare`, for a resolv.conf of its own.
"""

import socket
import sys
import time

from outside_kit import EtcdSite, isolate, main, name_servers, what_fails
from rig import M, Nbd, say


def case(control):
    isolate()
    first, _ = name_servers("search example.org example.net")
    with EtcdSite(manager_host="manager-{}", managers=1 if "lone" in sys.argv else 3, capacity=[256 * M] * 6) as c:
        uri = c.volume("a", "64M")
        assert Nbd(uri).write(0, b"x" * 4096) == 0
        first.is_dead = not control
        c.p["m0"].terminate()
        c.p["m0"].wait()
        c.start("m0")
        start = time.time()
        assert socket.gethostbyname("manager-2") == "127.0.0.1"
        say(f"a lookup takes {time.time() - start:.0f} s")
        failed = what_fails(c, uri, 80)
        up = len(c.servers_up())
        say(c.log("s0").splitlines()[-1])
        return (
            (up < 6 or failed)
            and f"90 s after a change of leader, {up} of 6 healthy servers are up, and these have not succeeded: {', '.join(failed)}"
        )


main(case)
