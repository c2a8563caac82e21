#!/usr/bin/env python3
"""Why several connections cannot write safely behind a proxy. Two clients demand different answers to the very same bytes.

Each has two connections, the first of them through a proxy, and ends by reading a block on the second.

  departed  It sends O on the first and closes that, and then writes N on the second. The proxy passes O on after that,
            and the hang-up after the read. The read must return N.
  live      It writes N on the second, and then O on the first. The read must return O.

All that the gateway receives and sends is recorded in order, up to the read. The two records must be equal, and the
live client must be served rightly. `reconnect_behind_proxy.py` has the verdict on the departed one.
"""

from rig import *

WRITE_O = Nbd.head(WRITE, 0, 4096) + b"O" * 4096


class Recorded:
    """The peer of one of the gateway's sockets."""

    def __init__(self, name, plain, record):
        self.name, self.plain, self.record = name, plain, record

    def note(self, direction, data):
        self.record.extend((self.name, direction, byte) for byte in data)
        return data

    def sendall(self, data):
        self.plain.sendall(self.note("to the gateway", data))

    def recv(self, length):
        return self.note("from the gateway", self.plain.recv(length))


def play(uri, is_live):
    """Returns the record, and what the read has found."""
    record = []
    proxy, second = Nbd(uri), Nbd(uri)
    proxy.s, second.s = Recorded("first", proxy.s, record), Recorded("second", second.s, record)
    first, first_at_proxy = socket.socketpair()

    if not is_live:
        first.sendall(WRITE_O)
        first.close()
    assert second.write(0, b"N" * 4096) == 0
    if is_live:
        first.sendall(WRITE_O)

    proxy.s.sendall(first_at_proxy.recv(len(WRITE_O), socket.MSG_WAITALL))
    reply = proxy.get(16)
    if is_live:
        first_at_proxy.sendall(reply)
        assert struct.unpack(">IIQ", first.recv(16))[1] == 0, "the live client's write has failed"

    second.s.sendall(Nbd.head(READ, 0, 1))
    before_answer = list(record)
    assert second.reply()[0] == 0
    return before_answer, second.get(1)


with Cluster(tcp=True) as c:
    uri = c.volume("guest", "16M")
    (departed, _), (live, found) = play(uri, is_live=False), play(uri, is_live=True)
    say(f"the records have {len(departed)} and {len(live)} bytes, and the live client reads {found}")
    verdict(departed != live or found != b"O", "the gateway can tell the clients apart, or fails the live one")
