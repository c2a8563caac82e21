"""An expanded ext4 claim is being staged when its bridge dies. Another node must find its synced file.

A rate limit only makes the moment easy to hit. In the control the bridge dies after the staging.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from api_kit import CONTROL, ApiCluster, CsiError, Use, save
from rig import M, say, verdict


def writes_done(cluster: ApiCluster) -> int:
    """How many writes the volume's loop device has completed in all its uses, or 0 while there is none."""
    for path in Path("/sys/block").glob("loop*"):
        with suppress(OSError):
            if (path / "loop/backing_file").read_text().startswith(f"{cluster.d}/"):
                return int((path / "stat").read_text().split()[4])
    return 0


with ApiCluster(gateways=2) as c, ThreadPoolExecutor() as pool:
    use, data = Use(c, c.claim("data", 1024 * M, "ext4"), "ext4"), os.urandom(M)
    save(use.start_pod() / "file", data)
    use.stop_pod()
    c.csi("ControllerExpandVolume", {1: use.volume, 2: {1: 100 * 1024 * M}})
    c.sh("volume", "limit", use.volume, "--iops", 20)
    use.attach()

    staging, first = pool.submit(use.stage), 0
    while not staging.done() and (CONTROL or not first or writes_done(c) < first + 40):
        first = first or writes_done(c)
        time.sleep(0.005)
    c.kill_bridges()
    say("the staging:", staging.exception())
    use.stop_pod()
    c.sh("volume", "limit", use.volume, "--iops", 100000)

    try:
        pod = Use(c, use.volume, "ext4", "g1").keep_starting_pod()
    except CsiError as error:
        verdict(True, f"no pod gets at its synced data: {error}")
    verdict((pod / "file").read_bytes() != data, "the file has changed")
