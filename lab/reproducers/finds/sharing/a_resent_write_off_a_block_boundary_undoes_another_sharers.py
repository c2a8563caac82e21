"""Host A's client writes X to 16 sectors from sector 63 on, and then sends two writes of 32 MiB elsewhere. Its connection
is lost before it has any reply. Host B has read X, and written Y there, which is acknowledged.

A's client reconnects at once and sends X again, while the gateway is still busy with the two large writes. Y must stay
(P1, P78, P79). No node fails. `workers = 8` is the default on a host with eight cores or more.

With `control`, X begins at sector 64, which is on a block's boundary.
"""

import time

from doubts import unless_refused
from rig import WRITE, Cluster, M, Nbd, say
from sharing_kit import IS_CONTROL, main

AT = (64 if IS_CONTROL else 63) * 512
X, Y = b"X" * 8192, b"Y" * 8192


def case():
    with Cluster(gateways=2, capacity=[160 * M] * 6, gateway_toml="workers = 8") as c:
        c.sh("volume", "create", "v", "--size", "128M")
        uri = c.attach("v", 0, "--mode", "shared")
        a, b = Nbd(uri), Nbd(c.attach("v", 1, "--mode", "shared"))

        a.s.sendall(Nbd.head(WRITE, AT, len(X), 1) + X)
        c.wait(lambda: b.read(AT, len(X)) == X)
        assert b.write(AT, Y) == 0 and b.read(AT, len(Y)) == Y
        say("B has read X, written Y, and read Y")

        for cookie in (2, 3):
            a.s.sendall(Nbd.head(WRITE, cookie * 32 * M, 32 * M, cookie) + b"L" * (32 * M))
        a.s.close()
        time.sleep(0.05)

        a = unless_refused(uri)
        errno = a and a.write(AT, X)
        found = b.read(AT, len(Y))
        say(f"the second copy of X got errno {errno}, and B now reads {found[:4]}")
        if found != Y:
            return "a write that was sent again took effect twice, and undid another sharer's acknowledged write"


main(case)
