"""`scrub` reports all damage that it finds, even if that has been repaired (P69).

One byte is flipped in each of 100 pages of the journal of the running s0, which held entries of a log that has ended.
The scrub finds them, as the server's log shows. A restart before it would have made s0 count as a lost disk.

With `control` nothing is flipped.
"""

import json
import os

from disks_kit import IS_CONTROL, main, pattern
from rig import Cluster, M, Nbd


def play():
    with Cluster(capacity=[512 * M] * 6) as c:
        disk = Nbd(c.volume("v", "64M"))
        assert not any(disk.write(0, pattern(index, 4096)) for index in range(200))
        c.sh("volume", "detach", "v")
        c.sh("status", "--wait-ok", 60)
        with open(f"{c.d}/disk0/journal", "r+b") as journal:
            for page in range(60, 160) if not IS_CONTROL else []:
                byte = os.pread(journal.fileno(), 1, page * 4096 + 100)
                os.pwrite(journal.fileno(), bytes([byte[0] ^ 1]), page * 4096 + 100)
            os.fsync(journal.fileno())

        scrub = json.loads(c.sh("scrub", "--json"))
        has_found = "the journal has a damaged page" in c.log("s0")
        assert has_found != IS_CONTROL
        return has_found and not scrub["damaged"] and "s0 has found rotted pages, and `scrub` reports no damage"


main(play)
