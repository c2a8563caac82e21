"""A gateway that has just started is paused before it learns that its claim of the attachment has been taken.

Its guest turns to a second process with the same key, and overwrites what it had sent to the first. When the first goes
on, it claims again. Just one of the two must then serve the volume, and the guest's old write must not land.
"""

import time
from contextlib import suppress

from rig import WRITE, Cluster, Nbd, verdict

OLD, NEW = b"O" * 4096, b"N" * 4096
# The manager holds a petition for 2 s.
HELD_SECONDS = 3


def read(uri: str) -> bytes | None:
    with suppress(EOFError, OSError):
        return Nbd(uri).read(0, 4096)
    return None


with Cluster(gateways=2, tcp=True) as cluster:
    uri = cluster.volume("guest", "16M")
    cluster.pause("s3")
    servers = ["s3", *cluster.restart_without_quorum("g0")]
    with suppress(TimeoutError):
        guest = Nbd(uri, timeout=HELD_SECONDS)
        guest.s.sendall(Nbd.head(WRITE, 0, 4096) + OLD)
        cluster.wait(lambda: cluster.metric(0, "requests_in_progress"))
    cluster.pause("g0")
    time.sleep(HELD_SECONDS)
    cluster.resume(*servers)

    twins_uri = cluster.start_twin(uri)
    assert Nbd(twins_uri).write(0, NEW) == 0
    cluster.resume("g0")
    if not (served := [each for each in (uri, twins_uri) if read(each)]):
        verdict(True, "the two processes have stopped each other")
    assert len(served) == 1, "both processes serve the volume"
    cluster.wait(lambda: not cluster.metric(0, "requests_in_progress"))
    verdict(read(served[0]) != NEW, "an old write has replaced the second process's")
