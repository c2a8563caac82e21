"""A node's gateway is paused, and Kubernetes detaches the volume. The pod must get an error, so that it can be stopped.

(P188) In the control the gateway is dead instead.
"""

import os
from concurrent.futures import ThreadPoolExecutor, wait

from api_kit import CONTROL, SMALL_DISKS, ApiCluster, Use
from outcome import playing
from rig import M, verdict

with playing(), ThreadPoolExecutor() as pool, ApiCluster(**SMALL_DISKS) as c:
    use = Use(c, c.claim("data", 32 * M, "block"), "block")
    device = os.open(use.start_pod(), os.O_RDWR | os.O_SYNC)
    os.pwrite(device, b"A" * 4096, 0)
    (c.kill if CONTROL else c.pause)("g0")
    use.detach()

    write = pool.submit(os.pwrite, device, b"B" * 4096, 0)
    if wait([write], 30).not_done:
        verdict(True, "30 s after the detach, the pod's write still hangs in the kernel")
    verdict(write.exception() is None, "a write has succeeded after the detach")
