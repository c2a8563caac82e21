"""A client sends a read and then a write, and only then reads their replies. In between comes `volume resize --reconnect`.

It must be answered or hung up on, so that it can reconnect. The gateway waits to send the read's reply, and has stopped reading.
With `control` the resize has no `--reconnect`.
"""

import select

from reload_kit import IS_CONTROL, Site, finish
from rig import READ, WRITE, Nbd, say

M = 1 << 20


def story():
    with Site() as c:
        disk = Nbd(c.volume("disk", "16M"), timeout=40)
        disk.s.sendall(Nbd.head(READ, 0, M, 1))
        assert select.select([disk.s], [], [], 60)[0]

        c.sh("volume", "resize", "disk", "--size", "32M", *["--reconnect"] * (not IS_CONTROL))
        try:
            disk.s.sendall(Nbd.head(WRITE, M, M, 2) + b"B" * M)
            say("answered:", disk.reply(), len(disk.get(M)), disk.reply())
        except (ConnectionError, EOFError):
            say("hung up on")
        except TimeoutError:
            return "for 40 s the gateway has neither taken the write nor hung up"


finish(story)
