"""Rot in pages that hold nothing live must cost nothing (P1, P8, P25; STORE: a bad page "costs only its own records").

1. A volume gets 200 small writes, and is deleted. Its entries are now garbage in every journal.
2. A guest writes to another volume, which is created only now. Every node is killed, as in a power cut.
3. On three servers one bit flips, in a page with one of the deleted volume's entries. No server has lost any live byte.
4. Everything starts, and the guest must read its data.

With `control` no bit flips.
"""

import os

from disks_kit import IS_CONTROL, admin, main, pattern, within
from rig import Cluster, M, Nbd, say

PATIENCE_SECONDS = int(os.environ.get("PATIENCE", "75"))
OFFSET = 100 * 4096 + 3000


def play():
    with Cluster(capacity=[512 * M] * 6) as c:
        disk = Nbd(c.volume("gone", "64M"))
        assert not any(disk.write(0, pattern(index, 4096)) for index in range(200))
        c.sh("volume", "delete", "gone", "--purge", "--force")
        uri, written = c.volume("v", "16M"), pattern("v", M)
        assert not Nbd(uri).write(0, written)
        c.sh("status", "--wait-ok", 60)

        nodes = list(c.p)
        for name in nodes:
            c.kill(name)
        for index in range(0 if IS_CONTROL else 3):
            with open(f"{c.d}/disk{index}/journal", "r+b") as journal:
                os.pwrite(journal.fileno(), bytes([os.pread(journal.fileno(), 1, OFFSET)[0] ^ 1]), OFFSET)
                os.fsync(journal.fileno())
        for name in nodes:
            c.start(name)

        data = within(PATIENCE_SECONDS, uri, lambda disk: disk.read(0, M))
        say(admin(c, "status")[1])
        assert len(c.servers_up()) == 6
        return data != written and f"no live byte is damaged, and the volume cannot be read in {PATIENCE_SECONDS} s"


main(play)
