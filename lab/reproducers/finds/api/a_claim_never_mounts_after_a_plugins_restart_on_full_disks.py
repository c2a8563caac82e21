"""The node plugin is restarted while a new claim's `mkfs` waits for room. Once there is room, a pod must start. (P186)

Only the plugin is signalled, as by its unit's `KillMode=process`. In the control it restarts after `mkfs` has failed.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from api_kit import CONTROL, SMALL_DISKS, ApiCluster, CsiError, Use
from outcome import playing
from rig import M, Nbd, verdict

with playing(), ThreadPoolExecutor() as pool, ApiCluster(**SMALL_DISKS) as c:
    c.add_ballast()
    use = Use(c, c.claim("data", 300 * 1024 * M, "ext4"), "ext4")
    assert Nbd(c.volume("small", "1M")).write(0, os.urandom(M)) == 0
    neighbour = Nbd(c.volume("neighbour", "1G"))
    assert any(neighbour.write(offset, os.urandom(M)) for offset in range(0, 1024 * M, M))
    # This leaves room for a part of what `mkfs` writes.
    c.sh("volume", "detach", "neighbour")
    c.sh("volume", "delete", "small", "--force")
    use.attach()

    staging = pool.submit(use.stage)
    c.wait(lambda: (c.device_figure("inflight", 1) or 0) > 1)
    if CONTROL:
        assert staging.exception()
    c.p["node-g0"].terminate()
    c.p.pop("node-g0").wait()
    assert staging.exception()
    c.wait(lambda: not c.device_figure("inflight", 1), 300)
    c.make_room()

    try:
        use.keep_starting_pod()
    except CsiError as error:
        verdict(True, f"with room again, the claim never mounts: {error}")
    verdict(False, "a claim that never mounts")
