"""A gateway is upgraded, and goes back to the last release by a clean restart. Its sharer must go on.

The last release does not collect the connections that this one can leave to its successor.
"""

import os

from outcome import playing
from releases import THIS, MixedCluster, connect
from rig import verdict

LAST = os.environ["STONEWORK_LAST_RELEASE"]

with playing(), MixedCluster(LAST) as c:
    c.restart("g0", THIS)
    c.sh("volume", "create", "v", "--size", "16M")
    uri = c.attach("v", 0, "--mode", "shared")
    sharer = connect(uri)
    assert not sharer.write(0, b"a" * 4096)
    c.restart("g0", LAST)
    assert connect(uri).read(0, 4096) == b"a" * 4096

    # The gateway that had the connection has ended, so only a keeper could still have it.
    sharer.s.settimeout(10)
    try:
        is_kept = bool(sharer.s.recv(1))
    except TimeoutError:
        is_kept = True
    verdict(is_kept, "the sharer's connection is kept for a gateway that never takes it")
