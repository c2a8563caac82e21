"""A sharer's read may wait for a close while 2f servers are down. It must not fail, and must end once one is back.

Detaching another sharer begins the close. The argument is the code, and 4+2 is the default.
"""

import select
import sys

from rig import READ, Cluster, Nbd, verdict

BLOCK = b"A" * 4096
CODE = sys.argv[1] if sys.argv[1:] else "4+2"

with Cluster(gateways=2, servers=sum(map(int, CODE.split("+")))) as cluster:
    cluster.sh("volume", "create", "shared", "--size", "4M", "--code", CODE)
    uri, _ = [cluster.attach("shared", gateway, "--mode", "shared") for gateway in (0, 1)]
    assert Nbd(uri).write(0, BLOCK) == 0
    cluster.sh("status", "--wait-ok", "120")

    disk = Nbd(uri)
    cluster.kill("s4")
    cluster.kill("s5")
    disk.s.sendall(Nbd.head(READ, 0, 4096))
    cluster.sh("volume", "detach", "shared", "--node", "g1", "--wait", "120")
    disk.s.sendall(Nbd.head(READ, 0, 4096))
    select.select([disk.s], [], [], 20)

    cluster.start("s4")
    try:
        for _ in range(2):
            assert disk.reply()[0] == 0 and disk.get(4096) == BLOCK
        has_hung = False
    except TimeoutError:
        has_hung = True
    verdict(has_hung, "the remaining sharer's read hangs with n − f servers up")
