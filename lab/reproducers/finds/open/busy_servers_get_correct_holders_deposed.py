"""60 guests offer more than six servers can take, since those get only a tenth of a core between them. Eight snapshots are taken.

P305: no holder is deposed only because the manager or its servers are overloaded. The gateway, the manager and the
network have time to spare. With `control`, the servers keep all their cores.
"""

import contextlib
import os
import subprocess
import sys
import time

import rig
from limits_rig import CONTROL, ThinCluster, each, verdict
from outcome import playing
from rig import say

SPIN = "import time\nend = time.time() + 120\nwhile time.time() < end: pass"

with playing(), ThinCluster() as c:
    uris = each(lambda index: c.volume(f"v{index}", "10G"), range(60))
    load = c.begin(uris, w=3, r=1, min=1, max=256, slots=4096, depth=16, secs=100, every=10)
    time.sleep(2)
    if not CONTROL:
        *others, core = sorted(os.sched_getaffinity(0))
        spinner = subprocess.Popen([sys.executable, "-c", SPIN])
        c.loads.append(spinner)
        for name, process in {**c.p, "spinner": spinner, "load": load}.items():
            for thread in map(int, os.listdir(f"/proc/{process.pid}/task")):
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(thread, [core] if name[0] == "s" else others)
                    if name[0] == "s" and name != "spinner":
                        os.setpriority(os.PRIO_PROCESS, thread, 19)
    time.sleep(10)

    def snapshot(index):
        began = time.time()
        c.sh("snap", "create", f"v{index}@now", "--wait", 80)
        return round(time.time() - began, 1)

    say("the snapshots took", each(snapshot, range(8)), "s")
    if not CONTROL:
        spinner.kill()
    load.send_signal(rig.signal.SIGINT)
    result = c.end(load)
    assert not result["errors"] and not result["wrong"]
    assert "a server is down" not in c.log("manager"), "the servers were too slow to count as up"
    deposed = c.log("manager").count("the steward deposes a holder")

verdict(deposed, f"{deposed} correct holders were deposed")
