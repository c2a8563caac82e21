#!/usr/bin/env python3
"""A client sends a write and hangs up. Only then does its successor connect, and write the same block.

The old write must not land last, even if the old connection's worker is in a long turn meanwhile. No fault is injected:
the turns are long because other guests are busy. The arguments are the number of those, and then `tcp` if wanted.
That goes through a tunnel, unless `direct`.
"""

from rig import *
from tls import expect_proxies
from tunnel import Tunnel
import multiprocessing


def busy(uri):
    d, data = Nbd(uri), os.urandom(12 << 10)
    while True:
        d.write_many(range(0, 256 << 14, 1 << 14), data)


with Cluster(tcp="tcp" in sys.argv) as c:
    if is_tunnelled := "tcp" in sys.argv and "direct" not in sys.argv:
        expect_proxies(c)
    volume = lambda *words: Tunnel(c.volume(*words)).uri if is_tunnelled else c.volume(*words)
    uri, neighbours = volume("guest", "16M"), []
    for i in range(int(sys.argv[1]) if len(sys.argv) > 1 else 1):
        neighbours.append(multiprocessing.Process(target=busy, args=(volume(f"neighbour{i}", "16M"),), daemon=True))
        neighbours[-1].start()
    # Other guests' idle connections, so that the gateway's connections are spread over its workers as on a real host.
    quiet = volume("quiet", "4M")
    idle = [Nbd(quiet) for _ in range(4 - len(neighbours) % 4)]
    wrong, tries, end = 0, 0, time.time() + 30
    try:
        while time.time() < end and wrong < 5:
            tries += 1
            at = tries % 4096 * 4096
            idle[tries % len(idle)] = Nbd(quiet)
            old = Nbd(uri)
            old.s.sendall(Nbd.head(WRITE, at, 4096) + b"O" * 4096)
            old.s.close()
            new = Nbd(uri)
            assert new.write(at, b"N" * 4096) == 0
            time.sleep(0.02)
            if (found := new.read(at, 4)) != b"NNNN":
                wrong += 1
                say(f"try {tries}: NNNN was acknowledged, and the block reads", found)
            new.s.close()
    finally:
        for p in neighbours:
            p.kill()
    verdict(wrong, f"a departed client's write replaced its successor's acknowledged one in {wrong} of {tries} tries")
