"""A guest keeps its rate for a while, and then the manager is away for two thirds as long.

P301: a guest that has kept its rate for a quarter of an hour outlasts ten minutes without a manager, within the limits
on a loan. P43: writes go on until the quota or the log is used up.

The guest writes 256 KiB at a time, or with `small` 4 KiB. With `control` it writes as many bytes in requests of 1 MiB.
With `full` the times are those of the promise, and the run takes 25 minutes. Otherwise the same writes are made 15 times as fast.
Several of `large`, `small` and `control` run side by side, each on a gateway of its own. It needs 7 GiB under $TMPDIR for each.
"""

import sys

from limits_rig import CONTROL, G, ThinCluster, verdict
from outcome import playing
from rig import say

HASTE = 1 if "full" in sys.argv else 15
GUESTS = {
    "large": {"min": 64, "rate": 10 * HASTE, "slots": 1 << 16},
    "small": {"min": 1, "rate": 700 * HASTE, "slots": 3 << 17},
    "control": {"min": 256, "rate": 2.5 * HASTE, "slots": 1 << 16},
}
names = [name for name in GUESTS if name in sys.argv] or ["large"]
if CONTROL and "full" not in sys.argv:
    names = ["control"]
BEFORE, AWAY = 910 / HASTE, 600 / HASTE

with playing(), ThinCluster(gateways=len(names), most_bytes=13 * G) as c:
    uris = [c.volume(name, "100G", g=g) for g, name in enumerate(names)]

    def begin(seconds, every):
        options = {"w": 1, "depth": 32, "secs": seconds, "grace": 5, "every": every}
        return [c.begin(uri, id=g, tag=name, **options, **GUESTS[name]) for g, (name, uri) in enumerate(zip(names, uris))]

    loads = begin(BEFORE, BEFORE / 3)
    assert not any(c.end(load)["stuck"] for load in loads)
    say(c.sh("volume", "du"))
    c.kill("manager")
    results = [c.end(load) for load in begin(AWAY, AWAY / 10)]

    stalled = []
    for g, (name, result) in enumerate(zip(names, results)):
        seconds, mib = result["writes"] / GUESTS[name]["rate"], result["writes"] * GUESTS[name]["min"] // 256
        waits = [lack for lack in ["log", "memory", "space"] if c.metric(g, f'write_wait_seconds_total{{lack="{lack}"}}') > 2]
        say(f"{name}: {result['writes']} writes, {mib} MiB, {seconds:.0f} s of {AWAY:.0f} s without a manager; waits for {waits}")
        if result["stuck"]:
            stalled.append(f"the {name} writes stalled after {seconds:.0f} s of {AWAY:.0f} s, and {mib} MiB")

verdict(stalled, "; ".join(stalled))
