"""The disks of two of six servers hang, and an exclusive guest reads on. An admin then attaches a reader, which fails and is
undone. From then on the guest reads nothing (P19).

With `control`, no reader is attached.
"""

import sys

from rig import Nbd, say
from slow_kit import SlowCluster, admin, main, pattern, within

DATA = pattern("data", 4096)


def play():
    with SlowCluster(gateways=2) as c:
        uri = c.volume("v", "16M")
        c.sh("status", "--wait-ok", 60)
        # The write comes last, since it must still be in the log: a change of logs would commit it.
        assert not Nbd(uri).write(0, DATA)
        c.disks("lag", 45_000_000, "s4", "s5")
        assert Nbd(uri).read(0, 4096) == DATA

        if "control" not in sys.argv:
            say(admin(c, "volume", "attach", "v", "--node", "g1", "--mode", "read-only", "--wait", 2))
        if within(30, uri, lambda guest: guest.read(0, 4096)) != DATA:
            return "a running, exclusive guest's read has no answer in 30 s beside two hung disks"


main(play)
