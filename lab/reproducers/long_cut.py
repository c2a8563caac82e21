#!/usr/bin/env python3
"""N1264: a TCP client is cut off for 110 s, and its read ends meanwhile. Its window is too small for the reply to be sent.

The cut must cost only time. Each connection has left another number of bytes unread, so that some have such a window.
"""

import ctypes

from rig import *

SO_ATTACH_FILTER, SO_DETACH_FILTER, BPF_RET = 26, 27, 6
DROP_ALL = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RET, 0, 0, 0))


def has_its_replies(connection, unread):
    try:
        for cookie, length in [(1, unread), (2, M)]:
            assert connection.reply() == (0, cookie) and connection.get(length) == data[:length]
        # This resets a connection that the gateway's kernel has forgotten.
        return connection.read(0, 4096) == data[:4096]
    except (OSError, EOFError):
        return False


with Cluster(tcp=True) as c:
    uri, data = c.volume("guest", "1G"), os.urandom(M)
    assert Nbd(uri).write(0, data) == 0
    connections = {unread: Nbd(uri, timeout=60) for unread in range(32 << 10, 160 << 10, 8 << 10)}
    for unread, connection in connections.items():
        connection.s.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
        connection.s.sendall(Nbd.head(READ, 0, unread, 1))
    time.sleep(2)

    servers = [c.p[f"s{index}"] for index in range(3)]
    for server in servers:
        server.send_signal(signal.SIGSTOP)
    for connection in connections.values():
        connection.s.sendall(Nbd.head(READ, 0, M, 2))
    time.sleep(1)
    for connection in connections.values():
        connection.s.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(DROP_ALL)))

    time.sleep(100)
    for server in servers:
        server.send_signal(signal.SIGCONT)
    time.sleep(10)
    for connection in connections.values():
        connection.s.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)
        # A packet from the client ends the gateway's back-off.
        connection.s.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, M)

    lost = [unread for unread, connection in connections.items() if not has_its_replies(connection, unread)]
    verdict(lost, f"a passing cut has ended {len(lost)} of {len(connections)} connections")
