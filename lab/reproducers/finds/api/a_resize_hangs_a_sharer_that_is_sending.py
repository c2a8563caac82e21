"""A sharer sends a few writes, and only then reads their replies. In between comes `volume resize --reconnect`.

It must be answered or hung up on, so that it can reconnect. (P173) The control leaves `--reconnect` out.
"""

import select
import sys

from outcome import playing
from rig import WRITE, Cluster, M, Nbd, say, verdict

CONTROL = "control" in sys.argv[1:]

with playing(), Cluster(capacity=[96 * M] * 6) as c:
    c.sh("volume", "create", "disk", "--size", "16M")
    sharer = Nbd(c.attach("disk", 0, "--mode", "shared"), timeout=30)
    sharer.s.sendall(Nbd.head(WRITE, 0, 4096, 1) + b"A" * 4096)
    assert select.select([sharer.s], [], [], 60)[0]

    c.sh("volume", "resize", "disk", "--size", "32M", *["--reconnect"] * (not CONTROL))
    try:
        sharer.s.sendall(Nbd.head(WRITE, M, M, 2) + b"B" * M)
        say("answered:", sharer.reply(), sharer.reply())
    except (ConnectionError, EOFError):
        say("hung up on")
    except TimeoutError:
        verdict(True, "for 30 s the gateway has neither taken the write nor hung up")
    verdict(False, "a sharer that hangs")
