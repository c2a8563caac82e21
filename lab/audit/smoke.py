#!/usr/bin/env python3
"""Shows in under a minute that the audit still runs against this build. `cargo xtask test` runs it.

The audit shares no code with the product, so no compiler notices when a command or a message changes under it. This
installs a cluster as the audit does, kills a server and empties its disk under recorded load, and checks the record.
It also shows that the check can fail. It asserts nothing on speed, and gives each step several minutes.

stonework and stonework-lab must be on the PATH.
"""

import shutil
import signal
import sys
import tempfile
from pathlib import Path

import check
import planted
import run  # noqa: F401 (It imports every story, so a story that no longer loads fails here.)
from cluster import PATIENCE_SECONDS, Cluster


class SmallCluster(Cluster):
    volume_bytes = 8 << 20

    def expect_soon(self, test, claim, seconds=None):
        super().expect_soon(test, claim, PATIENCE_SECONDS)

    def make_volumes(self):
        self.do("status", "--wait-ok", PATIENCE_SECONDS)
        super().make_volumes()


def story(cluster):
    calls = f"calls-{cluster.processes['load'].pid}-*"
    cluster.expect_soon(lambda: any(file.stat().st_size for file in cluster.history.glob(calls)), "the load runs")

    with cluster.phase("a server is killed", "patient", 0):
        cluster.kill("s0")
        cluster.record("fill")
    with cluster.phase("the server returns with an empty disk", "patient", 0):
        shutil.rmtree(cluster.disk("s0"))
        cluster.start("s0")
        cluster.heal()


def main():
    planted.compare_with_brute_force(rounds=1000)
    planted.judge_written_histories()

    scratch = Path(tempfile.mkdtemp(prefix="stonework-audit-"))
    print("If this fails, the history and the logs stay in", scratch, flush=True)
    cluster = SmallCluster(scratch / "cluster", 10000, "4+2")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    try:
        cluster.install()
        story(cluster)
    finally:
        cluster.close()

    is_clean = check.passes(cluster.history)
    for claim in cluster.failures:
        print("does not hold:", claim)
    if cluster.failures or not is_clean:
        sys.exit(1)
    shutil.rmtree(scratch)


if __name__ == "__main__":
    main()
