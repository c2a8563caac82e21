#!/usr/bin/env python3
"""A sharer's QEMU reaches its gateway through a TCP proxy. Its zeroing waits for room.

Its link goes down, and QEMU dies. The proxy's host answers the keep-alives, so the write waits without a limit. The host
is fenced by `volume detach`, the survivor overwrites its own block in that range, and then room is made. What the survivor
has written must stay (P1, P78). The control has no proxy.
It needs a network namespace of its own.
"""

import re
import select
import socket
import struct
import subprocess
import sys
import threading
import time
from contextlib import suppress
from unittest.mock import patch

from rig import Cluster, M, Nbd, say
from writes_kit import Guest, fence, main, restart_cleanly, sharers_beside_a_hog

VIRTIO_WRITE_ZEROES, PLACE, Y = 13, 31 * M, b"Y" * 4096
NEAR, FAR = "10.77.0.1", "10.77.0.2"
FENCED = "sharers_are_fenced = true\n"


def run(line: str) -> None:
    subprocess.run(line.split(), check=True)


def guest_on_its_own_host(c: Cluster, uri: str) -> tuple[Guest, str]:
    """Also returns the words that run a command on that host."""
    host = c.p["host"] = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec sleep 600"], stdout=subprocess.PIPE)
    host.stdout.readline()
    there = f"nsenter --net --target {host.pid}"
    run(f"ip link add near type veth peer name far netns {host.pid}")
    for prefix, device, address in (("", "near", NEAR), (there, "far", FAR)):
        run(f"{prefix} ip address add {address}/24 dev {device}")
        run(f"{prefix} ip link set {device} up")
    popen = subprocess.Popen
    with patch("subprocess.Popen", lambda words, **options: popen(there.split() + words, **options)):
        return Guest(c, uri), there


def relay(listener: socket.socket, port: int) -> None:
    ends = [listener.accept()[0], socket.create_connection((NEAR, port))]
    with suppress(OSError), ends[0], ends[1]:
        while data := (source := select.select(ends, [], [])[0][0]).recv(M):
            ends[source is ends[0]].sendall(data)


def case() -> str | None:
    with Cluster(gateways=2, capacity=[32 * M] * 6, gateway_toml="wait_for_room_seconds = 0", tcp=True) as c:
        (uri, others_uri), port = sharers_beside_a_hog(c), c.port + 3
        c.edit("g0", lambda text: FENCED + text.replace("wait_for_room_seconds = 0", "").replace(f"127.0.0.1:{port}", f"0.0.0.0:{port}"))
        restart_cleanly(c, "g0")
        c.wait(lambda: c.log("g0").count("serving v") > 1)
        if "--control" not in sys.argv:
            threading.Thread(target=relay, args=(socket.create_server(("", c.port + 50)), port), daemon=True).start()
            port = c.port + 50
        guest, there = guest_on_its_own_host(c, re.sub("//[^/]*", f"//{NEAR}:{port}", uri))
        survivor = Nbd(others_uri)
        assert survivor.write(PLACE, b"o" * 4096) == 0

        guest.poke(Guest.DATA, segment := struct.pack("<QII", 0, 32 * M // 512, 0))
        guest.write([0], len(segment), VIRTIO_WRITE_ZEROES)
        time.sleep(4)
        run(f"{there} ip link set far down")
        c.kill("qemu")
        fence(c)
        say("requests of the dead guest:", c.metric(0, "requests_in_progress"))

        assert survivor.write(PLACE, Y) == 0 and survivor.read(PLACE, 4096) == Y
        c.sh("volume", "delete", "hog", "--force")
        c.wait(lambda: c.metric(0, "requests_in_progress") == 0)
        is_lost = survivor.read(PLACE, 4096) != Y
        return "a guest whose host was fenced has undone an acknowledged write" if is_lost else None


if __name__ == "__main__":
    main(case)
