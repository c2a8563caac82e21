"""A node's token has ended, as after any restore, and its mounted volume is detached. The pod must get errors.

The control leaves the token alone.
"""

from concurrent.futures import ThreadPoolExecutor, wait

from api_kit import CONTROL, ApiCluster, Use, save
from rig import M, verdict

with ApiCluster() as c, ThreadPoolExecutor() as pool:
    use = Use(c, c.claim("data", 64 * M, ""), "")
    pod = use.start_pod()
    if not CONTROL:
        c.sh("api-token", "revoke", "node-g0")
    use.detach()

    write = pool.submit(save, pod / "file", b"a")
    hangs = wait([write], timeout=20).not_done
    c.kill_bridges()
    assert write.exception()
    verdict(hangs, "a write to a detached volume has neither failed nor ended in 20 s")
