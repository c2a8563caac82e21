"""The API confirms a new volume while the servers are down, and the manager is then restored. (P78)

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
    status, _ = c.api("POST", "/volumes?wait=5", {"name": "k8s:new", "size_bytes": M})
    time.sleep(3)

    c.kill("manager")
    shutil.rmtree(f"{c.d}/mgr")
    c.sh("manager", "restore", f"{c.d}/backup", "--config", c.config("manager"))
    for name in ["manager", *away]:
        c.start(name)
    c.wait(lambda: "makes changes again" in c.sh("manager", "resume", check=False))
    names = [it["name"] for it in json.loads(c.sh("volume", "list", "--json"))]
    verdict(status == 201 and "k8s:new" not in names, f"a lost volume: k8s:new got {status}, and there are {names}")
