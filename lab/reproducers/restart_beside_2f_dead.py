"""A gateway that restarts while 2f servers are down may wait, but gives no error and no wrong answer.

1. A guest writes, and all servers get in sync.
2. Two of the servers die, and the gateway restarts. Its close cannot end.
3. The guest reads. At the latest when one server is back, it must get what it wrote, and write again.

The argument is the code, and 4+2 is the default.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait

from rig import Cluster, M, Nbd, verdict

PATIENCE_SECONDS = 120
CODE = sys.argv[1] if sys.argv[1:] else "4+2"
DATA = os.urandom(M)


def read_all(uri: str) -> bytes | None:
    """Only connecting is tried again. A read that fails ends the script."""
    end = time.time() + PATIENCE_SECONDS
    while time.time() < end:
        try:
            disk = Nbd(uri, timeout=PATIENCE_SECONDS)
        except (OSError, EOFError):
            time.sleep(0.2)
        else:
            return bytes(disk.read(0, 16 * M))
    return None


with Cluster(servers=sum(map(int, CODE.split("+")))) as c, ThreadPoolExecutor() as pool:
    uri = c.volume("v", "16M", "--code", CODE)
    assert not Nbd(uri).write(0, DATA)
    c.sh("status", "--wait-ok", PATIENCE_SECONDS)

    for name in "s0", "s1", "g0":
        c.kill(name)
    c.start("g0")
    reading = pool.submit(read_all, uri)
    wait([reading], 20)
    assert reading.done() or "unavailable" in c.sh("status", check=False)

    c.start("s0")
    data = reading.result()
    if data is not None:
        assert data == DATA + bytes(15 * M)
        assert not Nbd(uri, timeout=PATIENCE_SECONDS).write(0, bytes(4096))
    verdict(data is None, "with n − f servers up, reads hang after the gateway's restart")
