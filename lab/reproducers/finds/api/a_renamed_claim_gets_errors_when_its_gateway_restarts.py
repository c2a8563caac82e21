"""An admin renames a mounted volume, whose address stays the same. Its gateway then restarts. (P22, P45)

The control does not rename it.
"""

import threading

from api_kit import CONTROL, ApiCluster, Use, save
from rig import M, verdict

with ApiCluster() as c:
    pod = Use(c, c.claim("data", 64 * M, ""), "").start_pod()
    if not CONTROL:
        c.sh("volume", "rename", "k8s:data", "k8s:other")
    save(pod / "before", b"a")

    c.kill("g0")
    restart = threading.Timer(3, c.start, ["g0"])
    restart.start()
    failure = None
    try:
        save(pod / "after", b"b")
    except OSError as error:
        failure = error
    restart.join()
    verdict(failure, f"a gateway's restart gave the pod an error: {failure}")
