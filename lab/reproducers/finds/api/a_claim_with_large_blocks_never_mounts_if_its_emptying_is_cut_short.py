"""The bridge dies while a volume with blocks of 64 KiB is formatted, and again while the next staging empties it.

KUBERNETES.md: after a formatting that was cut short, the next node to stage the volume begins again.
A rate limit only makes the moments easy to hit. In the control the blocks have 4 KiB.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from api_kit import CONTROL, SMALL_DISKS, ApiCluster, CsiError, Use
from outcome import playing
from rig import M, say, verdict

WRITES, DISCARDS, GIB = 4, 11, 16

with playing(), ThreadPoolExecutor() as pool, ApiCluster(**SMALL_DISKS) as c:
    c.sh("volume", "create", "k8s:data", "--size", GIB * 1024 * M, "--block-size", "4K" if CONTROL else "64K")
    use = Use(c, "k8s:data", "xfs")
    c.sh("volume", "limit", use.volume, "--iops", 3)
    use.attach()

    def cut_staging(figure: int, count: int) -> None:
        """Kills the bridge once the device has done so many requests of one kind."""
        staging, first, done = pool.submit(use.stage), None, None
        while done is None or done < first + count:
            assert not staging.done(), staging.exception()
            time.sleep(0.005)
            done = c.device_figure("stat", figure)
            first = done if first is None else first
        c.kill_bridges()
        say("the staging:", staging.exception())
        assert staging.exception()

    cut_staging(WRITES, 5)
    cut_staging(DISCARDS, GIB + 1)
    c.sh("volume", "limit", use.volume, "--iops", 100000)

    try:
        use.keep_starting_pod()
    except CsiError as error:
        verdict(True, f"the claim never mounts: {error}")
    verdict(False, "a claim that never mounts")
