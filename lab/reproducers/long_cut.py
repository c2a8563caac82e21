#!/usr/bin/env python3
"""A TCP client is cut off for 110 s, and its read ends meanwhile. Its window is too small for the reply to be sent.

The cut must cost only time. Each connection has left another number of bytes unread, so that some have such a window.
"""

import ctypes

from rig import *

SO_ATTACH_FILTER, SO_DETACH_FILTER, BPF_RET = 26, 27, 6
DROP_ALL = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RET, 0, 0, 0))


def has_its_replies(connection, unread):
    try:
        # This packet tells the gateway's kernel of the window, or finds that it has forgotten the connection.
        connection.s.sendall(Nbd.head(READ, 0, 4096, 3))
        lengths = {1: unread, 2: M, 3: 4096}
        while lengths:
            errno, cookie = connection.reply()
            length = lengths.pop(cookie)
            assert errno == 0 and connection.get(length) == data[:length]
        return True
    except (ConnectionError, EOFError):
        return False


with Cluster(tcp=True) as c:
    uri, data = c.volume("guest", "1G"), os.urandom(M)
    assert Nbd(uri).write(0, data) == 0
    # If the cut catches a packet on its way, TCP may send that again only two minutes after the cut.
    connections = {unread: Nbd(uri, timeout=180) for unread in range(32 << 10, 160 << 10, 8 << 10)}
    for unread, connection in connections.items():
        connection.s.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
        connection.s.sendall(Nbd.head(READ, 0, unread, 1))
    time.sleep(2)

    c.pause("s0", "s1", "s2")
    for connection in connections.values():
        connection.s.sendall(Nbd.head(READ, 0, M, 2))
    time.sleep(1)
    for connection in connections.values():
        connection.s.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(DROP_ALL)))

    time.sleep(100)
    c.resume("s0", "s1", "s2")
    time.sleep(10)
    for connection in connections.values():
        connection.s.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)

    lost = [unread for unread, connection in connections.items() if not has_its_replies(connection, unread)]
    verdict(lost, f"a passing cut has ended {len(lost)} of {len(connections)} connections")
