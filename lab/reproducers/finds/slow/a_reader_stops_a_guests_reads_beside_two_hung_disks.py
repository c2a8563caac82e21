"""The disks of two of six servers hang, and an exclusive guest reads on. An admin then attaches a reader, which waits for a
commit in vain. The guest must read on (P19), also when the manager has lost patience with it.

With `control`, no reader is attached.
"""

import sys

from rig import Nbd
from slow_kit import SlowCluster, main, pattern, within

DATA = pattern("data", 4096)


def play():
    with SlowCluster(manager_toml="holder_grace_seconds = 10", gateways=2) as c:
        uri = c.volume("v", "16M")
        c.sh("status", "--wait-ok", 60)
        # The write comes last, since it must still be in the log: a change of logs would commit it.
        assert not Nbd(uri).write(0, DATA)
        c.disks("lag", 45_000_000, "s4", "s5")
        assert Nbd(uri).read(0, 4096) == DATA

        if "control" not in sys.argv:
            reader = c.attach("v", 1, "--mode", "read-only")
            assert within(16, reader, lambda it: it.read(0, 4096)) != DATA
        if within(15, uri, lambda guest: guest.read(0, 4096)) != DATA:
            return "a running, exclusive guest's read has no answer in 15 s beside two hung disks"


main(play)
