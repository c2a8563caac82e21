#!/usr/bin/env python3
"""Two servers of a group of ten are paused, neither of which has the volume's log. So only large writes stall.

The volume can still be read, and takes small writes. That must stay so while a client has 8 MiB of large writes in flight.
The control is 7 MiB. With the argument `beside`, the stalled writes fill their volume's share of the gateway's memory.

With `deep`, the two have the log, and a read comes behind 1,024 stalled writes on their own connection.
"""

from rig import *

HEALTHY, STALLED = 0, 16 * M


def ends(connection, act, seconds=30):
    connection.s.settimeout(seconds)
    try:
        act(connection)
        return True
    except TimeoutError:
        return False


with Cluster(servers=10, gateway_toml="workers = 1") as c:
    uri = c.volume("guest", "256M", "--code", "8+2")
    Nbd(uri).write_many([HEALTHY, STALLED], b"A" * (2 * M + 4096))
    servers = lambda has_log: [
        it["name"] for it in json.loads(c.sh("server", "list", "--json")) if bool(it["pending_versions"]) == has_log
    ]
    c.wait(lambda: Nbd(uri).write(HEALTHY, b"A" * 4096) == 0 and len(servers(True)) == 6)
    c.pause(*servers("deep" in sys.argv)[:2])

    if "deep" in sys.argv:
        guest = Nbd(uri)
        guest.s.sendall((Nbd.head(WRITE, STALLED + M, 1) + b"C") * 1024)
        has_ended = ends(guest, lambda connection: connection.read(HEALTHY, 4096))
        verdict(not has_ended, "a read waits behind its connection's stalled writes")

    if "beside" in sys.argv:
        floods = [Nbd(uri, timeout=3) for _ in range(3)]
        write = Nbd.head(WRITE, STALLED + M, 3 * M) + b"C" * 3 * M
        assert not any(ends(flood, lambda it: it.s.sendall(write * 40), 3) for flood in floods)
        acts = [lambda it: it.write(HEALTHY, b"D" * 65536), lambda it: it.read(HEALTHY, M)]
        results = [ends(Nbd(uri), act) for act in acts]
        verdict(not all(results), f"a request waits behind another connection's stalled writes: {results}")

    acts = [
        lambda connection: connection.read(HEALTHY, 4096),
        lambda connection: connection.write(HEALTHY, b"D" * 4096),
        lambda connection: connection.read(STALLED, 4096),
    ]
    flood, results = Nbd(uri), []
    for writes in [range(7), range(7, 8)]:
        for index in writes:
            flood.s.sendall(Nbd.head(WRITE, STALLED + (1 + index) * M, M) + b"C" * M)
        assert not ends(flood, Nbd.reply, 1), "the large writes did not stall"
        results.append([ends(Nbd(uri), act) for act in acts])
        say(f"with {writes.stop} MiB stalled, a read, a small write and a read of the stalled group end:", results[-1])

    assert all(results[0]), "the control failed"
    verdict(not all(results[1]), "requests that have a quorum wait for those that have none")
