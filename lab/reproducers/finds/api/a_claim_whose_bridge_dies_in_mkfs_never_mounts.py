"""A new claim's bridge is killed during `mkfs`, while its host and the node plugin live on. A pod must still start.

A rate limit only makes the moment easy to hit. In the control the bridge dies after the staging.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from api_kit import CONTROL, SMALL_DISKS, ApiCluster, CsiError, Use
from outcome import playing
from rig import M, say, verdict

with playing(), ThreadPoolExecutor() as pool, ApiCluster(**SMALL_DISKS) as c:
    use = Use(c, c.claim("data", 1024 * M, ""), "")
    c.sh("volume", "limit", use.volume, "--iops", 10)
    use.attach()

    staging, first = pool.submit(use.stage), None
    while not staging.done():
        done = c.device_figure("stat", 4)
        first = done if first is None else first
        if not CONTROL and done is not None and done >= first + 4:
            break
        time.sleep(0.005)
    c.kill_bridges()
    say("the staging:", staging.exception())
    assert CONTROL or staging.exception()
    c.sh("volume", "limit", use.volume, "--iops", 100000)

    try:
        use.keep_starting_pod()
    except CsiError as error:
        verdict(True, f"the claim never mounts: {error}")
    verdict(False, "a claim that never mounts")
