"""Has the admin ann run each of several commands, and looks for an audit line whose `by` names her (P112).

Then two admins of `manager.toml` each delete a volume, and their lines must differ in `by`.
With `control` ann only deletes a volume.
"""

import json
import os
import time

from rig import M
from upgrade_rig import Site, main

ACTS = [
    "volume create b --size 1M",
    "volume attach b",
    "volume attach b --force",
    "volume resize b --size 2M",
    "volume limit b --iops 1",
    "volume detach b",
    "throttle 1M",
    "server drain s6",
    "server remove s6",
]


def case(is_control):
    os.environ["STONEWORK_LOG_FORMAT"] = "json"
    with Site(servers=7, capacity=[64 * M] * 7) as cluster:
        d = cluster.d

        def authors(config, act):
            start = len(cluster.log("manager"))
            cluster.sh(*act.split(), "--config", config)
            time.sleep(0.2)
            lines = map(json.loads, cluster.log("manager")[start:].splitlines())
            return [line.get("by") for line in lines if line["target"] == "stonework_manager::audit"]

        cluster.sh("join", cluster.token("admin", "ann"), "--dir", f"{d}/ann")
        for name in ["a", "x", "y"]:
            cluster.sh("volume", "create", name, "--size", "1M")
        defects = []
        for act in ["volume delete a"] + ACTS * (not is_control):
            if "ann" not in (found := authors(f"{d}/ann/admin.toml", act)):
                defects.append(f"`{act}` has no {'author' if found else 'line'}")

        if not is_control:
            key = cluster.sh("key", "generate", f"{d}/second.key")[:64]
            with open(f"{d}/admin.toml") as first, open(f"{d}/second.toml", "w") as second:
                second.write(first.read().replace("admin.key", "second.key"))
            cluster.stop("manager")
            cluster.edit("manager", lambda text: text.replace("admins = [", f'admins = ["{key}", '))
            cluster.start("manager")
            cluster.wait(lambda: cluster.run("status", "--wait-ok", 30).returncode == 0)
            if (first := authors(f"{d}/admin.toml", "volume delete x")) == authors(
                f"{d}/second.toml", "volume delete y"
            ):
                defects.append(f"the deletions of two admins are both by {first}")
        return "; ".join(defects)


main(case)
