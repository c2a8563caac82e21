#!/usr/bin/env python3
"""One NBD client sends 200,000 trims or requests for status, and the gateway must stay within `memory_bytes`.

That is 2 GiB by default. The argument is `trim` or `status`. The script stops at 4 GiB, where the systemd unit's
MemoryMax would kill the gateway.
"""

from rig import *

kind = sys.argv[1] if len(sys.argv) > 1 else "trim"
with Cluster(gateway_toml="workers = 8") as c:
    uri = c.volume("guest", "4G")
    own = Nbd(uri)
    neighbour = Nbd(c.volume("neighbour", "4M"), timeout=120)
    if kind == "trim":  # One block in each extent.
        own.write_many(range(0, 4096 * M, 4 * M), b"x" * 4096)
        request = Nbd.head(TRIM, 0, 4096 * M - 4096)
    else:  # Every other block of 64 MiB.
        own.write_many(range(0, 64 * M, 8192), b"x" * 4096)
        request = Nbd.head(STATUS, 0, 64 * M)
    say("gateway RSS before:", c.rss("g0"), "MiB")
    clients = [Nbd(uri, status=kind == "status") for _ in range(200)]
    for client in clients:
        client.s.sendall(request * 1024)
    say("sent", len(clients) * 1024 * 28 >> 10, "KiB of requests")
    peak, end = 0, time.time() + (120 if kind == "trim" else 150)
    while time.time() < end and peak < 4096:
        time.sleep(1)
        peak = max(peak, c.rss("g0"))
        began = time.time()
        neighbour.read(0, 4096)
        say("gateway RSS", c.rss("g0"), f"MiB; the neighbour's read took {time.time() - began:.3f} s")
    verdict(peak > 2048, f"the gateway took {peak} MiB, with memory_bytes = 2048 MiB")
