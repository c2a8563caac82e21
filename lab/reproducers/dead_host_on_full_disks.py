#!/usr/bin/env python3
"""On full disks, new connections use up the probes of a TCP client whose write waits for room. Then its host dies.

A read of that write's bytes must wait while the host lives, and must end once it is dead. Another connection, for which nobody
waits, must outlive the same cut of the network.
"""

import ctypes
import select

from rig import *

SO_ATTACH_FILTER, SO_DETACH_FILTER, BPF_RET = 26, 27, 6
DROP_ALL = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RET, 0, 0, 0))


def has_reply(connection, seconds):
    return bool(select.select([connection.s], [], [], seconds)[0])


with Cluster(capacity=[64 * M] * 6, gateways=2, gateway_toml="wait_for_room_seconds = 0", tcp=True) as c:
    c.kill("g1")
    c.edit("g1", lambda text: text.replace("wait_for_room_seconds = 0", "wait_for_room_seconds = 3600"))
    c.start("g1")
    uri = c.volume("guest", "1G", g=1)
    old, idle, hog, data = Nbd(uri), Nbd(uri), Nbd(c.volume("hog", "4G")), b"A" * 4096
    assert old.write(0, data) == 0
    # The disks take 196 MiB. A much earlier refusal is a passing one, and would leave room for the guest's write.
    at = 0
    while (errno := hog.write(at, os.urandom(M))) == 0 or at < 180 * M:
        at += M * (errno == 0)

    # The read overtakes the write, and so shows that the gateway has begun that.
    old.s.sendall(Nbd.head(WRITE, 512 * M, 32 * M, 1) + b"B" * (32 * M) + Nbd.head(READ, 0, 4096, 2))
    assert old.reply() == (0, 2) and old.get(4096) == data
    for _ in range(9):
        assert Nbd(uri).read(0, 4096) == data

    new = Nbd(uri)
    new.s.sendall(Nbd.head(READ, 512 * M, 4096))
    assert not has_reply(new, 20), "a live client's write was ended or passed"

    for connection in [old, idle]:
        connection.s.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(DROP_ALL)))
    say("the host is dead")
    has_waited = not has_reply(new, 60)

    if not has_waited:
        say("the read has ended")
        assert new.reply()[0] == 0 and new.get(4096)
        # The write has ended, so nothing of it may land once there is room.
        seen = new.read(512 * M, 32 * M)
        c.sh("volume", "delete", "hog", "--force")
        assert new.write(256 * M, b"C" * (32 * M)) == 0
        time.sleep(2)
        assert new.read(512 * M, 32 * M) == seen, "a dead host's write has landed late"
        idle.s.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)
        assert idle.read(0, 4096) == data
    verdict(has_waited, "a read waits for a dead host's write, which waits for room")
