"""A sharer must go on while no manager runs, also if the manager has died just after it detached another sharer.

Two servers are paused only so that the manager dies before its steward has closed the new generation. They are back at once.
"""

import time

from rig import Cluster, Nbd, say, verdict

BLOCK = b"A" * 4096


def can_read(uri, seconds):
    try:
        return Nbd(uri, timeout=seconds).read(0, 4096) == BLOCK
    except TimeoutError:
        return False


def can_write(uri, seconds):
    try:
        disk = Nbd(uri, timeout=seconds)
        return disk.write(0, b"B" * 4096) == 0 and disk.read(0, 4096) == b"B" * 4096
    except TimeoutError:
        return False


with Cluster(gateways=2) as cluster:
    cluster.sh("volume", "create", "shared", "--size", "4M")
    uri, _ = [cluster.attach("shared", gateway, "--mode", "shared") for gateway in (0, 1)]
    assert Nbd(uri).write(0, BLOCK) == 0
    cluster.sh("status", "--wait-ok", "120")

    cluster.pause("s4", "s5")
    cluster.sh("volume", "detach", "shared", "--node", "g1", check=False)
    until = time.time() + 60
    while can_read(uri, 10) and time.time() < until:
        time.sleep(0.1)
    cluster.kill("manager")
    cluster.resume("s4", "s5")
    say("g1 is detached, the manager is dead, and every server is up")

    if not can_read(uri, 20):
        verdict(True, "the remaining sharer's read waits for the manager")
    verdict(not can_write(uri, 20), "the remaining sharer's write waits for the manager")
