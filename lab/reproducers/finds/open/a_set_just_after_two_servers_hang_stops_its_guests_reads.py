"""P19: with 2f servers down, a running exclusive guest reads everything.

Two servers hang, and a tenant asks for a set of snapshots before the manager has missed them. The set is called off after
15 s, but its fences stay. So no guest of the set can read until a server is back.
With `control`, the tenant asks for one snapshot of each volume instead.
"""

import os

from connector_kit import CONTROL, ApiCluster, play
from rig import M, Nbd, say

NAMES = ["k8s:data", "k8s:wal"]


def case():
    with ApiCluster(capacity=[256 * M] * 6) as c:
        data = os.urandom(M)
        guests = [Nbd(c.volume(name, "8M"), timeout=30) for name in NAMES]
        assert not any(guest.write(0, data) for guest in guests)
        c.sh("status", "--wait-ok", 60)

        c.pause("s0", "s1")
        if CONTROL:
            for name, wait in zip(NAMES, [0, 20]):
                say(c.api("POST", f"/volumes/{name}/snapshots?wait={wait}", {"name": "nightly"}))
        else:
            say(c.api("POST", "/snapshot-sets?wait=25", {"name": "nightly", "volumes": NAMES}))

        try:
            assert all(guest.read(0, M) == data for guest in guests)
        except TimeoutError:
            c.resume("s0")
            assert guests[0].reply()[0] == 0 and guests[0].get(M) == data
            return "30 s after the set was called off, a running guest still could not read; its read ended when one server came back"
    return None


play(case)
