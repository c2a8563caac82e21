"""A claim of 5 MiB is expanded to 1 GiB. Its pod syncs files, and the bridge is killed. (KUBERNETES: "is safe")

In the control the claim begins with 16 MiB.
"""

import os

from api_kit import CONTROL, ApiCluster, CsiError, Use, save
from rig import M, verdict

with ApiCluster() as c:
    use = Use(c, c.claim("data", (16 if CONTROL else 5) * M, ""), "")
    use.start_pod()
    use.stop_pod()
    c.csi("ControllerExpandVolume", {1: use.volume, 2: {1: 1024 * M}})
    pod, files = use.start_pod(), {str(number): os.urandom(9000) for number in range(10)}
    spool, kept = pod / "spool", pod / "kept"
    spool.mkdir()
    kept.mkdir()
    for name in files:
        save(kept / name, b"")
    for number in range(200):
        save(spool / str(number), os.urandom(9000))
    use.stop_pod()

    # The synced files get the blocks of files whose deletion has not reached the disk.
    use.start_pod()
    for path in list(spool.iterdir()):
        path.unlink()
    for name, data in files.items():
        save(kept / name, data)
    c.kill_bridges()
    use.stop_pod()

    try:
        use.keep_starting_pod()
    except CsiError as error:
        verdict(True, f"no pod gets at its synced data: {error}")
    verdict(any((kept / name).read_bytes() != data for name, data in files.items()), "a file has changed")
