#!/usr/bin/env python3
"""H21: two servers of twelve are paused, so that some of a volume's groups cannot take writes.

All groups can still be read, and the others written. That must stay so while a client has 8 MiB of writes in flight to
a stalled group, which fills the volume's window. The control is 7 MiB.

With the argument `deep`, the read of a healthy group comes behind 1,024 stalled writes on their own connection. With `beside`,
it comes on another connection, while stalled writes fill their volume's share of the gateway's memory.
"""

import select

from rig import *

EXTENT = 4 * M


def ends(connection, act, seconds=30):
    connection.s.settimeout(seconds)
    try:
        act(connection)
        return True
    except TimeoutError:
        return False


def stall_some_groups(c, uri):
    """Pauses two servers that share some of the groups. Returns a stalled extent, a healthy one, and the probes."""
    for other in range(1, 12):
        c.pause("s0", f"s{other}")
        probes = [Nbd(uri) for _ in range(16)]
        for extent, probe in enumerate(probes):
            probe.s.sendall(Nbd.head(WRITE, extent * EXTENT + 4096, 4096) + b"B" * 4096)
        answered = lambda: select.select([probe.s for probe in probes], [], [], 0)[0]
        end = time.time() + 10
        while time.time() < end and len(answered()) < len(probes):
            time.sleep(0.1)

        works = [probe.s in answered() for probe in probes]
        say(f"without s0 and s{other}, these extents take writes:", "".join("y" if it else "-" for it in works))
        if any(works) and not all(works):
            return works.index(False), works.index(True), probes
        c.resume("s0", f"s{other}")
    raise AssertionError("no two servers share only some of the groups")


with Cluster(servers=12, gateway_toml="workers = 1") as c:
    uri = c.volume("guest", "256M")
    groups = len(json.loads(c.sh("volume", "show", "guest", "--json"))["groups"])
    Nbd(uri).write_many(range(0, 16 * EXTENT, EXTENT), b"A" * 4096)
    # The probes stay open, since a new connection waits for the writes of a closed one.
    stalled, healthy, probes = stall_some_groups(c, uri)

    if "deep" in sys.argv:
        guest = Nbd(uri)
        guest.s.sendall((Nbd.head(WRITE, stalled * EXTENT + M, 1) + b"C") * 1024)
        has_ended = ends(guest, lambda connection: connection.read(healthy * EXTENT, 4096))
        verdict(not has_ended, "a read waits behind its connection's stalled writes")

    if "beside" in sys.argv:
        floods = [Nbd(uri, timeout=3) for _ in range(3)]
        write = Nbd.head(WRITE, stalled * EXTENT + M, 3 * M) + b"C" * 3 * M
        assert not any(ends(flood, lambda it: it.s.sendall(write * 40), 3) for flood in floods)
        acts = [lambda it: it.write(healthy * EXTENT, b"D" * M), lambda it: it.read(healthy * EXTENT, M)]
        verdict(not all(ends(Nbd(uri), act) for act in acts), "a request waits behind another connection's stalled writes")

    acts = [
        lambda connection: connection.read(healthy * EXTENT, 4096),
        lambda connection: connection.write(healthy * EXTENT, b"D" * 4096),
        lambda connection: connection.read(stalled * EXTENT, 4096),
    ]
    flood, results = Nbd(uri), []
    for writes in [range(7), range(7, 8)]:
        for index in writes:
            offset = (stalled + groups * (index // 3)) * EXTENT + (1 + index % 3) * M
            flood.s.sendall(Nbd.head(WRITE, offset, M) + b"C" * M)
        time.sleep(1)
        results.append([ends(Nbd(uri), act) for act in acts])
        say(f"with {writes.stop} MiB stalled, a healthy read, a healthy write and a stalled group's read end:", results[-1])

    assert all(results[0]), "the control failed"
    verdict(not all(results[1]), "requests that have a quorum wait for those that have none")
