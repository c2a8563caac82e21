#!/usr/bin/env python3
"""A guest keeps its disk if the manager is lost just after its standby has taken the volume over.

The gateway's long poll is on a connection that has just stalled, so only the call that takes the volume over gets through.
The manager then loses its database, and recovers.
"""

from rig import *

stalled = set()
connections = []


def copy(source, sink):
    try:
        while data := source.recv(1 << 16):
            if source not in stalled:
                sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)
    except OSError:
        pass


def relay(listener, port):
    while True:
        near = listener.accept()[0]
        try:
            far = socket.create_connection(("127.0.0.1", port))
        except OSError:
            near.close()
            continue
        connections.append(far)
        for ends in [(near, far), (far, near)]:
            threading.Thread(target=copy, args=ends, daemon=True).start()


with Cluster(gateways=2) as c:
    listener = socket.create_server(("127.0.0.1", c.port + 9))
    threading.Thread(target=relay, args=(listener, c.port), daemon=True).start()
    c.kill("g1")
    c.edit("g1", lambda text: text.replace(f':{c.port}"', f':{c.port + 9}"'))
    c.start("g1")
    c.volume("guest", "16M")
    guest = Nbd(c.attach("guest", 1, "--standby"))

    stalled.update(connections)
    assert guest.write(0, b"A" * 4096) == 0
    c.kill("manager")
    shutil.rmtree(f"{c.d}/mgr")
    c.start("manager")
    is_relearned = lambda: '"exclusive"' in c.sh("volume", "show", "guest", "--json", check=False).lower()
    c.wait(lambda: is_relearned() or "volume guest is closed" in c.log("g1"))

    try:
        has_disk = guest.write(4096, b"B" * 4096) == 0 and guest.read(0, 4096) == b"A" * 4096
    except (EOFError, ConnectionError):
        has_disk = False
    verdict(not has_disk, "the guest has lost its disk")
