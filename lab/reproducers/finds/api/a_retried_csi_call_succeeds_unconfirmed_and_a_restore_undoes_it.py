#!/usr/bin/env python3
"""While the servers are down, Kubernetes asks for a clone, an empty volume and an expansion, and retries each once.

What the CSI driver confirms must outlast a restore of the manager (P55, P126, P129, P184). The control's servers stay up.
"""

import sys
from concurrent.futures import ThreadPoolExecutor

from api_kit import ApiCluster, CsiError, capability
from outcome import playing
from rig import M, Nbd, say, verdict
from snapshots_kit import Site

CONTROL = bool({"control", "--control"} & set(sys.argv))
DOWN = [] if CONTROL else [f"s{index}" for index in range(6)]
NEW = {2: {1: 8 * M}, 3: capability("block")}
CALLS = {
    ("k8s:clone", 8 * M): ("CreateVolume", {1: "clone", **NEW, 6: {1: {1: "k8s:v@s"}}}),
    ("k8s:empty", 8 * M): ("CreateVolume", {1: "empty", **NEW}),
    ("k8s:v", 16 * M): ("ControllerExpandVolume", {1: "k8s:v", 2: {1: 16 * M}}),
}


class Both(ApiCluster, Site):
    def succeeds(self, goal: tuple[str, int]) -> bool:
        for attempt in (1, 2):
            try:
                self.csi(*CALLS[goal])
            except CsiError as error:
                say(goal, "attempt", attempt, error)
            else:
                say(goal, "attempt", attempt, "has succeeded")
                return True
        return False


with playing(), Both(capacity=[64 * M] * 6) as c, ThreadPoolExecutor() as pool:
    assert Nbd(c.attach(c.claim("v", 8 * M, "block"))).write(0, b"a" * 4096) == 0
    c.sh("snap", "create", "k8s:v@s")
    c.back_up()

    c.pause(*DOWN)
    confirmed = {goal for goal, is_done in zip(CALLS, pool.map(c.succeeds, CALLS), strict=True) if is_done}
    c.pause("manager")
    for name in DOWN:
        c.kill(name)
        c.start(name)
    c.restore()
    found = {(it["name"], it["size_bytes"]) for it in c.ask("volume", "list")}
    verdict(confirmed - found, f"the driver confirmed {sorted(confirmed)}, but the cluster has {sorted(found)}")
