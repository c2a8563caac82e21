#!/usr/bin/env python3
"""A client with four live connections writes one block through all of them, so that each write calls for a probe.

It does so in turn, and then with deep queues. Every write must be made and answered, also those that are sent while the
block has no quorum, and those that are followed by a request to disconnect. Reads must not wait behind them. With
`tcp`, the gateway has a port.
"""

from rig import *

DISCONNECT = 2


def write(letter):
    return Nbd.head(WRITE, 0, 4096) + letter * 4096


with Cluster(tcp="tcp" in sys.argv, gateway_toml="workers = 2") as c:
    uri = c.volume("guest", "16M")
    connections, began_at = [Nbd(uri) for _ in range(4)], time.time()
    for turn, connection in enumerate(connections * 25):
        assert connection.write(0, bytes([turn]) * 4096) == 0
        assert connections[0].read(0, 1) == bytes([turn])
    say(f"a write and a read in turn took {(time.time() - began_at) * 10:.1f} ms")

    began_at = time.time()
    for connection in connections * 25:
        connection.s.sendall(write(b"D") * 20)
    errors = sum(connection.reply()[0] for connection in connections * 500)
    say(f"2,000 writes at once took {time.time() - began_at:.2f} s")

    c.sh("status", "--wait-ok", 60)
    c.pause("s0", "s1")
    for connection in connections * 12:
        connection.s.sendall(write(b"S"))
        time.sleep(0.1)
    for connection in connections:
        assert connection.read(M, 4096) == bytes(4096)
        connection.s.sendall(write(b"S") + Nbd.head(DISCONNECT, 0, 0))
    c.resume("s0", "s1")
    errors += sum(connection.reply()[0] for connection in connections * 13)
    verdict(errors or Nbd(uri).read(0, 4096) != b"S" * 4096, "a live connection's write has gone wrong")
