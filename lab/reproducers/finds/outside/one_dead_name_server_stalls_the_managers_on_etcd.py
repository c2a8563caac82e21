"""Three managers and three members of etcd, with MANAGER.md's [etcd] table, which has host names. resolv.conf lists two name servers.

The first name server dies. The second answers, so every name still resolves, and no manager, server or member of etcd has a fault.
Within 75 s, an admin must be able to create a volume, and a guest whose gateway restarts must be able to read (P22, P54).

`control` lets the name server live. `numeric` kills it, but gives etcd's members by their addresses. `lone` has only one manager.
The script needs `unshare`, for a resolv.conf of its own.
"""

import socket
import sys
import time

from outside_kit import EtcdSite, isolate, main, name_servers, what_fails
from rig import M, Nbd, say


def case(control):
    isolate()
    first, _ = name_servers()
    host = "127.0.0.1" if "numeric" in sys.argv else "etcd-{}.example.net"
    with EtcdSite(host=host, managers=1 if "lone" in sys.argv else 3, capacity=[256 * M] * 6) as c:
        uri = c.volume("a", "64M")
        assert Nbd(uri).write(0, b"x" * 4096) == 0
        queries = first.queries
        time.sleep(3)
        say("the idle managers send", (first.queries - queries) // 3, "queries a second")

        first.is_dead = not control
        assert socket.gethostbyname("etcd-1.example.net") == "127.0.0.1"
        failed = what_fails(c, uri)
        assert c.etcdctl("endpoint", "health").returncode == 0
        say(
            "a manager has taken the lead",
            c.terms(),
            "times;",
            c.log("m0").count("a server is down"),
            "times a server counted as down",
        )
        return (
            failed
            and f"with one of two name servers dead, and etcd healthy, no {' and no '.join(failed)} succeeded in 75 s"
        )


main(case)
