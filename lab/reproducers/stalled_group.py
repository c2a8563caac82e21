#!/usr/bin/env python3
"""Two servers of twelve are paused, which stalls the writes of a volume at 4+2, and not those of one at 8+4.

Both volumes can still be read, and the second written, by the same worker. That must stay so while a client has 8 MiB
of writes in flight to the first. The control is 7 MiB.

With the argument `deep`, a read comes behind 1,024 stalled writes on their own connection, and with `deeper` behind one
more, which the gateway does not take. With `beside`, it comes on another connection, while stalled writes fill their
volume's share of the gateway's memory. Only with `managed` does a manager run.
"""

import select
import urllib.request

from rig import *


def ends(connection, act, seconds=30):
    connection.s.settimeout(seconds)
    try:
        act(connection)
        return True
    except TimeoutError:
        return False


def stall_the_log(c):
    """Pauses two members of the log that has taken the most entries."""

    def appends(index):
        page = urllib.request.urlopen(f"http://127.0.0.1:{c.port + 30 + index}/metrics").read().decode()
        return int(re.search(r'server_requests_total{op="append"} (\d+)', page)[1])

    members = lambda: [f"s{index}" for index in range(12) if appends(index) >= 100]
    c.wait(lambda: len(members()) == 6)
    c.pause(*members()[:2])


with Cluster(servers=12, capacity=[2048 * M] * 12, gateway_toml="workers = 1") as c:
    stalled, healthy = c.volume("guest", "256M", "--code", "4+2"), c.volume("other", "256M", "--code", "8+4")
    for uri in stalled, healthy:
        assert not Nbd(uri).write(0, b"A" * M)
    c.sh("status", "--wait-ok", 120)
    # The connections stay open, since a new one waits for the writes of a closed one.
    guest, reader = Nbd(stalled), Nbd(stalled)
    assert not any(guest.write(M, b"B" * 4096) for _ in range(100))
    # A commit that missed the paused servers' groups would move the volume to a new log, and end the stall.
    if "managed" not in sys.argv:
        c.pause("manager")
    stall_the_log(c)
    replies = []
    if ends(guest, lambda it: replies.append(it.write(M, b"B" * 4096)), 3):
        assert "managed" in sys.argv and replies == [0], replies

    if "deep" in sys.argv or "deeper" in sys.argv:
        guest.s.sendall((Nbd.head(WRITE, 2 * M, 1) + b"C") * (1024 if "deeper" in sys.argv else 1023))
        has_ended = ends(guest, lambda it: it.read(0, 4096))
        assert ends(reader, lambda it: it.read(0, 4096)), "the control failed"
        verdict(not has_ended, "a read waits behind its connection's stalled writes")

    def others_end(length):
        return [
            ends(Nbd(healthy), lambda it: it.read(0, length)),
            ends(Nbd(healthy), lambda it: it.write(0, b"D" * length)),
            ends(reader, lambda it: it.read(0, length)),
        ]

    if "beside" in sys.argv:
        floods = [Nbd(stalled, timeout=3) for _ in range(3)]
        write = Nbd.head(WRITE, 2 * M, 3 * M) + b"C" * 3 * M
        assert not any(ends(flood, lambda it: it.s.sendall(write * 40), 3) for flood in floods)
        verdict(not all(others_end(M)), "a request waits behind another connection's stalled writes")

    results = []
    for writes in [range(7), range(7, 8)]:
        for index in writes:
            guest.s.sendall(Nbd.head(WRITE, (2 + index) * M, M) + b"C" * M)
        # The first small write is stalled too. A manager may end the stall.
        c.wait(lambda: c.metric(0, "requests_in_progress") > writes.stop or replies or select.select([guest.s], [], [], 0)[0])
        results.append(others_end(4096))
        say(f"with {writes.stop} MiB stalled, a healthy read, a healthy write and a stalled volume's read end:", results[-1])

    assert all(results[0]), "the control failed"
    verdict(not all(results[1]), "requests that have a quorum wait for those that have none")
