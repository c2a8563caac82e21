#!/usr/bin/env python3
"""A guest has the gateway's greeting. Before it can open its volume, others connect 640 times and send nothing.

They come from 64 addresses with `tcp`, and otherwise by the socket of another attachment. A flood that is so fast, or a guest
that is so far away, does that at every attempt. So this attempt must succeed.

With `tcp same` they come from the guest's own address, and with `tcp wide` each from another.
"""

import contextlib
import resource

from rig import *

is_tcp = "tcp" in sys.argv


def flood_address(index):
    if "same" in sys.argv:
        return "127.0.0.1"
    return f"127.0.{index // 250 + 1}.{index % 250 + 1}" if "wide" in sys.argv else f"127.0.1.{index % 64 + 1}"


resource.setrlimit(resource.RLIMIT_NOFILE, resource.getrlimit(resource.RLIMIT_NOFILE)[1:] * 2)

with Cluster(tcp=is_tcp, gateway_toml=f"workers = 1\nmemory_bytes = {512 * M}") as c:
    uri, other = c.volume("guest", "16M"), c.volume("other", "16M")
    guest, flood = Nbd(uri, opens=False), []
    for index in range(640):
        if is_tcp:
            link = socket.create_connection(("127.0.0.1", c.port + 3), source_address=(flood_address(index), 0))
        else:
            (link := socket.socket(socket.AF_UNIX)).connect(other.split("socket=")[1])
        flood = [*flood[-511:], link]
        if index % 32 == 0:
            with contextlib.suppress(ConnectionError):
                link.recv(18)

    try:
        guest.open()
        assert guest.write(0, b"A" * 4096) == 0
        is_served = True
    except (EOFError, ConnectionError):
        is_served = False
    verdict(not is_served, "a flood of connections has pushed out a guest that was negotiating")
