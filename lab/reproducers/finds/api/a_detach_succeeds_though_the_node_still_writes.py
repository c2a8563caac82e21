"""A lost node is taken out of the tenant's `--hosts`, and Kubernetes detaches its volume. (P39, KUBERNETES)

The manager is cut off from servers and gateway, so it cannot fence. The control leaves `--hosts` alone.
"""

import os
import subprocess

from api_kit import CONTROL, ApiCluster, CsiError, Use, save
from rig import M, say, verdict

MANAGERS_GROUP = 4242

with ApiCluster(gateways=2) as c:
    # The firewall tells the manager's packets by its group.
    c.kill("manager")
    os.setgid(MANAGERS_GROUP)
    c.start("manager")
    os.setgid(0)
    c.wait(lambda: c.sh("server", "list", "--json", check=False).startswith("[") and len(c.servers_up()) == 6)

    c.sh("tenant", "set", "k8s", "--quota", "1G", "--hosts", "g0,g1")
    use = Use(c, c.claim("data", 64 * M, ""), "")
    pod = use.start_pod()
    save(pod / "before", b"a")
    if not CONTROL:
        c.sh("tenant", "set", "k8s", "--quota", "1G", "--hosts", "g1")
    rule = f"type filter hook output priority 0; meta skgid {MANAGERS_GROUP} tcp sport != {c.port + 50} drop;"
    subprocess.run(["nft", "-f", "-"], input=f"table inet cut {{ chain cut {{ {rule} }}; }}", text=True, check=True)

    # This stands for the driver's first call, which fails in the same way after 30 s.
    assert c.api("DELETE", f"/volumes/{use.volume}/attachments/g0?wait=1")[1]["error"]["code"] == "unconfirmed"
    try:
        use.detach()
    except CsiError as error:
        verdict(False, f"a detach without a fence: {error}")
    say("ControllerUnpublishVolume has succeeded")
    save(pod / "after", b"b")
    verdict(True, "the old node has synced a new file after its detach had succeeded")
