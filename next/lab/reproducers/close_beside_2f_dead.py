"""H17: a sharer's reads must go on with 2f servers down, also if a close has begun, which needs m+f.

A collection gets there if the servers die just after its roll call. Detaching another sharer begins the same close without a race.

The argument is the code. At 4+2, which is the default, the read waits: that is the price of N643.
"""

import sys

from rig import Cluster, Nbd, verdict

BLOCK = b"A" * 4096
CODE = sys.argv[1] if sys.argv[1:] else "4+2"

with Cluster(gateways=2, servers=sum(map(int, CODE.split("+")))) as cluster:
    cluster.sh("volume", "create", "shared", "--size", "4M", "--code", CODE)
    uri, _ = [cluster.attach("shared", gateway, "--mode", "shared") for gateway in (0, 1)]
    assert Nbd(uri).write(0, BLOCK) == 0
    cluster.sh("status", "--wait-ok", "120")

    cluster.kill("s4")
    cluster.kill("s5")
    assert Nbd(uri).read(0, 4096) == BLOCK
    cluster.sh("volume", "detach", "shared", "--node", "g1", "--wait", "120")

    try:
        assert Nbd(uri, timeout=20).read(0, 4096) == BLOCK
        has_waited = False
    except TimeoutError:
        has_waited = True
    verdict(has_waited, "the remaining sharer's read waits for a close that m servers cannot end")
