"""`ControllerUnpublishVolume` without a node, which means all nodes, is repeated after it has failed. (P39)

The manager is cut off from servers and gateway, so it cannot fence. The control names the node.
"""

import os
import subprocess

from api_kit import CONTROL, SMALL_DISKS, ApiCluster, CsiError, Use, save
from outcome import playing
from rig import M, say, verdict

MANAGERS_GROUP = 4242

with playing(), ApiCluster(**SMALL_DISKS) as c:
    # The firewall tells the manager's packets by its group.
    c.kill("manager")
    os.setgid(MANAGERS_GROUP)
    c.start("manager")
    os.setgid(0)
    c.wait(lambda: c.sh("server", "list", "--json", check=False).startswith("[") and len(c.servers_up()) == 6)

    use = Use(c, c.claim("data", 64 * M, ""), "")
    pod = use.start_pod()
    save(pod / "before", b"a")
    rule = f"type filter hook output priority 0; meta skgid {MANAGERS_GROUP} tcp sport != {c.port + 50} drop;"
    subprocess.run(["nft", "-f", "-"], input=f"table inet cut {{ chain cut {{ {rule} }}; }}", text=True, check=True)

    # This stands for the driver's first call, which fails in the same way after 30 s.
    assert c.api("DELETE", f"/volumes/{use.volume}/attachments/g0?wait=1")[1]["error"]["code"] == "unconfirmed"
    try:
        c.csi("ControllerUnpublishVolume", {1: use.volume, 2: "g0" * CONTROL})
    except CsiError as error:
        verdict(False, f"a detach without a fence: {error}")
    say("ControllerUnpublishVolume has succeeded")
    save(pod / "after", b"b")
    verdict(True, "the old node has synced a new file after its detach had succeeded")
