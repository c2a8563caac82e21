#!/usr/bin/env python3
"""A TCP client sends one write and hangs up, and its successor writes the same block.

The old client's last packet takes 200 ms, as it would if it were lost once. Here the kernel's pacing holds it. So the
gateway has acknowledged the new write before it sees anything of the old one, which must not replace it.
Unless `direct`, both come through a tunnel.
"""

from rig import *
from tls import expect_proxies
from tunnel import Tunnel

SO_MAX_PACING_RATE = 47
with Cluster(tcp=True) as c:
    if "direct" not in sys.argv:
        expect_proxies(c)
    uri, wrong = c.volume("guest", "16M"), 0
    uri = uri if "direct" in sys.argv else Tunnel(uri).uri
    for at in range(0, 5 * M, M):
        old = Nbd(uri)
        for _ in range(20):
            old.read(0, 1)
        old.s.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, 20_000)
        old.write(at, b"A" * 4096)
        old.s.sendall(Nbd.head(WRITE, at, 4096) + b"O" * 4096)
        old.s.close()
        new = Nbd(uri)
        assert new.write(at, b"N" * 4096) == 0
        first = new.read(at, 4)
        time.sleep(0.5)
        later = new.read(at, 4)
        new.s.close()
        say("NNNN was acknowledged; the block reads", first, "and half a second later", later)
        wrong += later != b"NNNN"
    verdict(wrong, f"a departed client's write replaced its successor's acknowledged one in {wrong} of 5 tries")
