"""On SIGTERM a gateway hangs up amid a request that it serves in parts, though its 5 s are far from over (P84).

A client asks for 33 MiB of zeros with NO_HOLE. Two servers pause for under a second, so that the signal comes amid that.
With `control` it is 32 MiB, which are served whole.
"""

import struct
import time

from clients_common import IS_CONTROL, judge
from rig import ZERO, Cluster, M, Nbd, say

NO_HOLE = 2


def main():
    with Cluster() as c:
        client = Nbd(c.volume("v", "1G"))
        assert client.write(0, b"a" * 4096) == 0
        c.pause("s0", "s1")
        client.s.sendall(struct.pack(">IHHQQI", 0x25609513, NO_HOLE, ZERO, 0, 0, (32 if IS_CONTROL else 33) * M))
        c.wait(lambda: c.metric(0, "requests_in_progress") > 0)
        c.p["g0"].terminate()
        began = time.time()
        time.sleep(0.5)
        c.resume("s0", "s1")
        try:
            return client.reply()[0] != 0
        except (EOFError, ConnectionError):
            say(f"the gateway has hung up {time.time() - began:.1f} s after the signal")
            assert time.time() - began < 4.5, "the gateway's time was up"
            return True


judge(main, "a request that the gateway had begun got no answer after SIGTERM")
