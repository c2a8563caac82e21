"""Large reads over a slow link never end, although every node is up and honest (P7).

The servers answer through relays that share one link of 100 Mbit/s, and lose nothing. A guest sends two reads of
32 MiB at once, which the link can carry in 5.4 s. Both must end within 90 s.

With `control` the guest reads the same 64 MiB over the same link, 256 KiB at a time.
"""

import os
import time

from core_reads import run
from core_slow import SlowCluster
from rig import READ, M, Nbd, say

SIZE, PATIENCE = 32 * M, 90


def main(control):
    with SlowCluster() as c:
        guest, data = Nbd(c.volume("v", "1G")), os.urandom(2 * SIZE)
        assert guest.write(0, data[:SIZE]) == guest.write(SIZE, data[SIZE:]) == 0
        c.sh("status", "--wait-ok", 30)
        c.down.rate, c.down.carried = 100e6 / 8, 0

        length = 256 << 10 if control else SIZE
        offsets = range(0, len(data), length)
        began, ended = time.time(), 0
        try:
            for batch in [[offset] for offset in offsets] if control else [offsets]:
                guest.s.sendall(b"".join(guest.head(READ, offset, length, offset) for offset in batch))
                for _ in batch:
                    guest.s.settimeout(max(1, began + PATIENCE - time.time()))
                    errno, offset = guest.reply()
                    ended += errno == 0 and guest.get(length) == data[offset : offset + length]
        except TimeoutError:
            say(c.sh("status", check=False))
        say(f"{ended} of {len(offsets)} reads have ended in {time.time() - began:.0f} s")
        say(f"the link has carried {c.down.carried >> 20} MiB")
        return ended < len(offsets)


run(main, "reads of 64 MiB do not end on a link of 100 Mbit/s, with every server up")
