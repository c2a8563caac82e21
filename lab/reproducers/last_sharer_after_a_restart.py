#!/usr/bin/env python3
"""All servers restart amid a sharer's writes, and the only other sharer is detached.

The sharer must still be able to read what the close has made of its writes, although no server remembers its grant.
"""

from rig import *

with Cluster(gateways=2) as c:
    c.sh("volume", "create", "v", "--size", "1G")
    uri, _ = [c.attach("v", gateway, "--mode", "shared") for gateway in (0, 1)]
    servers, written, is_over = [f"s{index}" for index in range(6)], [0] * 16, threading.Event()
    # So many stamps do not fit into the record.
    Nbd(uri).write_many(range(0, 16 * M, 8192), b"A" * 512)

    def write_on(index: int) -> None:
        guest = Nbd(uri, timeout=300)
        while not is_over.is_set() and guest.write(index * M, b"B" * 4096) == 0:
            written[index] += 1

    for index in range(len(written)):
        threading.Thread(target=write_on, args=[index], daemon=True).start()
    c.wait(lambda: min(written) > 20)
    c.pause("g0")
    for name in servers:
        c.kill(name)
    c.sh("volume", "detach", "v", "--node", "g1", "--wait", 0)
    for name in servers:
        c.start(name)
    c.sh("status", "--wait-ok", 60)

    before, deadline = sum(written), time.time() + 60
    c.resume("g0")
    while sum(written) < before + 100 and time.time() < deadline:
        time.sleep(0.05)
    is_over.set()
    verdict(sum(written) < before + 100, "the last sharer hangs, with no fault left")
