"""P244 and UPGRADING: a reload moves each volume with a short pause. P283: a read does not wait behind limited writes.

No fault is involved. QEMU keeps 16 writes of 4 MiB in flight on a volume that may write 1 MiB a second. The old gateway waits
for those at their rate, gives up, and tries again. So the reload takes a minute or more, and each attempt stops the volume's reads.
With `control`, the same writes have a limit of 200 MiB a second.
"""

import subprocess
import time

from connector_kit import CONTROL, play
from rig import Cluster, M, Nbd, say


def case():
    with Cluster(capacity=[512 * M] * 6) as c:
        uri = c.volume("web", "128M", "--write-bandwidth", "200M" if CONTROL else "1M")
        reader = Nbd(uri)
        quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        c.p["guest"] = subprocess.Popen([*["qemu-img", "bench", "-f", "raw", "-w", "--pattern", "7", "-d", "16", "-s", "4M", "-c", "5000"], uri], **quiet)
        time.sleep(2)
        c.p["successor"] = subprocess.Popen(["stonework", "gateway", "--config", c.config("g0"), "--take-over"], **quiet)

        began, longest = time.time(), 0.0
        while c.p["g0"].poll() is None and time.time() < began + 100:
            asked = time.time()
            reader.read(0, 512)
            longest = max(longest, time.time() - asked)
            time.sleep(0.05)
        assert c.p["guest"].poll() is None and c.p["successor"].poll() is None
        say(f"{time.time() - began:.0f} s, {c.log('g0').count('the handover waits')} attempts given up, the longest read {longest:.1f} s")
        if longest > 6:
            outcome = "has not ended after" if c.p["g0"].poll() is None else "took"
            return f"the reload {outcome} {time.time() - began:.0f} s, and held a read up for {longest:.0f} s behind a limit on writes"
    return None


play(case)
