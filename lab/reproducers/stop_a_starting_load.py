#!/usr/bin/env python3
"""The audit must not blame a process for a SIGTERM that it has sent before the process could catch it.

The recorder is stopped as soon as it has been started, and must exit with 0. A process that catches the signal and
then fails must still be blamed.
"""

import os
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "audit"))
import record
from cluster import Cluster

FAILING = "import signal, sys, time; signal.signal(signal.SIGTERM, lambda *_: sys.exit(3)); time.sleep(600)"

with tempfile.TemporaryDirectory() as scratch:
    c = Cluster(f"{scratch}/cluster", int(os.environ.get("PORT", 22000)), "4+2")
    record.mark(c.history, "volume", "v", 4096, 4096, "exclusive")
    c.commands["load"] = c.recorder("load", f"nbd://{c.address()}/v")
    c.commands["failing"] = [sys.executable, "-c", FAILING]
    for name in c.commands:
        c.start(name)
        c.stop(name)
sys.exit(c.failures != ["SIGTERM stops ('failing',) cleanly: [3]"])
