#!/usr/bin/env python3
"""A client with two connections closes one, and sends its unanswered write again on the other, as Linux's nbd does.

It then writes the block anew, and the first copy must not land on top of that. The argument says where that copy is:

  queued  The gateway has taken it, and a rate limit holds it back behind other writes.
  unread  It is still in the socket, behind more requests than the gateway takes from a connection at once.
  late    Over TCP, it is still on its way, and the end of the stream is further behind. The kernel's pacing holds both.
"""

from rig import *

SO_MAX_PACING_RATE = 47
mode = sys.argv[1]


def write(offset, letter):
    return Nbd.head(WRITE, offset, 4096) + letter * 4096


def open_both(uri):
    """Returns two connections, each of which has written since the other came."""
    both = [Nbd(uri), Nbd(uri)]
    for connection in both * 10:
        assert connection.write(M, b"A" * 4096) == 0
    return both


def is_replaced(c, uri, at):
    old, other = open_both(uri)
    if mode == "late":
        old.s.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, 2000)
        old.write(M, b"A" * 4096)
        old.s.sendall(write(at, b"O"))
        old.s.sendall(Nbd.head(WRITE, 2 * M, 128 << 10)[:20])
        time.sleep(0.1)
        old.s.send(bytes(8) + bytes(100 << 10), socket.MSG_DONTWAIT)
        old.s.close()
    else:
        c.sh("volume", "limit", "guest", "--iops", 200)
        time.sleep(1)
        old.s.sendall(write(M, b"A") * (1000 if mode == "queued" else 1030) + write(at, b"O"))
        time.sleep(0.5)
        old.s.close()

    assert other.write(at, b"O" * 4096) == 0
    assert other.write(at, b"N" * 4096) == 0
    time.sleep(8)
    return other.read(at, 4) != b"NNNN"


with Cluster(tcp=mode == "late", gateway_toml="workers = 2") as c:
    uri = c.volume("guest", "16M")
    tries = range(0, 5 * 4096, 4096) if mode == "late" else [0]
    verdict(any(is_replaced(c, uri, at) for at in tries), "a write on a closed connection replaced a later, acknowledged one")
