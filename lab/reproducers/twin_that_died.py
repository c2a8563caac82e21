#!/usr/bin/env python3
"""A second gateway is started with the first one's key by mistake, takes its volume, and is killed.

The volume is still attached to the first gateway, which must serve it again. With `stopped`, the twin ends cleanly,
which is the control. With `restart`, the manager restarts as the twin dies. With `shared`, the volume has two
sharers.
"""

from rig import *

PATIENCE_SECONDS = 35 if "shared" in sys.argv else 60


def is_served(uri: str) -> bool:
    try:
        data = Nbd(uri, timeout=10).read(0, 4096)
    except (EOFError, OSError):
        return False
    assert data == b"B" * 4096, "the twin's write is lost"
    return True


with Cluster(gateways=2, tcp=True, capacity=[256 * M] * 6) as c:
    c.kill("manager")
    c.edit("manager", lambda text: "holder_grace_seconds = 10\n" + text)
    c.start("manager")
    c.sh("status", "--wait-ok", 120)
    c.sh("volume", "create", "guest", "--size", "16M")
    uri = c.attach("guest", 0, "--mode", "shared" if "shared" in sys.argv else "exclusive")
    assert Nbd(uri).write(0, b"A" * 4096) == 0
    if "shared" in sys.argv:
        c.attach("guest", 1, "--mode", "shared")
        # As on another machine. A twin with the same directory would wait for the first gateway.
        c.edit("g1", lambda text: f'state_dir = "{c.d}/twin"\n' + re.sub(r"(?m)^state_dir = .*", "", text))
    assert Nbd(c.start_twin(uri)).write(0, b"B" * 4096) == 0
    c.wait(lambda: "volume guest is closed" in c.log("g0"))
    c.p["g1"].send_signal(signal.SIGTERM if "stopped" in sys.argv else signal.SIGKILL)
    if "restart" in sys.argv:
        c.kill("manager")
        c.start("manager")

    end = time.time() + PATIENCE_SECONDS
    while not (is_back := is_served(uri)) and time.time() < end:
        time.sleep(1)
    verdict(not is_back, "the gateway no longer serves its volume")
