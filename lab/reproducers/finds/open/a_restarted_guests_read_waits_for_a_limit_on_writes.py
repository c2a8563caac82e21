"""P283 and OPERATING: "A read does not wait behind writes that these hold back".

A volume may write 1 MiB a second, and has no limit on reads. Its guest is killed with 16 writes of 2 MiB in flight, and is started
again. Its first read, of other bytes, waits until all the dead guest's writes have had their turns. `status` says `ok`.
With `control`, the first guest stays.
"""

import os
import time

from connector_kit import CONTROL, play
from rig import WRITE, Cluster, M, Nbd, say


def case():
    with Cluster(capacity=[256 * M] * 6) as c:
        uri = c.volume("web", "256M", "--write-bandwidth", "1M")
        old = Nbd(uri)
        for index in range(16):
            old.s.sendall(old.head(WRITE, (64 + 2 * index) * M, 2 * M, index) + os.urandom(2 * M))
        time.sleep(0.5)
        if not CONTROL:
            old.s.close()

        began = time.time()
        assert Nbd(uri).read(0, 512) == bytes(512)
        say(f"the read took {(seconds := time.time() - began):.2f} s")
        return f"a read of the boot sector waited {seconds:.0f} s for a limit on writes" if seconds > 10 else None


play(case)
