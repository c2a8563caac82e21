"""The API confirms a resize while the servers are down, and the manager is then restored. (P78)

In the control the servers are up.
"""

import json
import shutil
import time

from api_kit import CONTROL, ApiCluster
from rig import M, verdict

with ApiCluster() as c:
    c.volume("k8s:v", "16M")
    c.sh("manager", "backup", f"{c.d}/backup", "--config", c.config("manager"))
    away = [] if CONTROL else c.servers_up()
    for name in away:
        c.kill(name)
    status, _ = c.api("PUT", "/volumes/k8s:v/size?wait=5", {"size_bytes": 32 * M})
    time.sleep(3)

    c.kill("manager")
    shutil.rmtree(f"{c.d}/mgr")
    c.sh("manager", "restore", f"{c.d}/backup", "--config", c.config("manager"))
    for name in ["manager", *away]:
        c.start(name)
    c.wait(lambda: "makes changes again" in c.sh("manager", "resume", check=False))
    size = json.loads(c.sh("volume", "show", "k8s:v", "--json"))["size_bytes"]
    verdict(status == 200 and size != 32 * M, f"a lost resize: to 32 MiB got {status}, and it has {size // M} MiB")
