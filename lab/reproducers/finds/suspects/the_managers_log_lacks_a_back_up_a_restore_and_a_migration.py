"""The manager logs every admin's act with its author (P112; entry 2820).

1. The running manager is backed up. It is lost and restored. It is stopped, moved to etcd, and started.
2. Its log must have one line for each of the three, with an author. The migration is run twice, as if it had been cut short.

With `stopped` or `etcd`, a further back-up is made while the manager is stopped, or runs on etcd. That needs its line too.
"""

import os
import subprocess
import sys

from rig import M, say
from suspects_kit import Site, main


def case():
    with Site(capacity=[128 * M] * 6, gateways=0) as c:
        client, peer = (f"http://127.0.0.1:{c.port + it}" for it in (50, 51))
        urls = ["--listen-client-urls", client, "--advertise-client-urls", client, "--listen-peer-urls", peer]
        urls += ["--initial-advertise-peer-urls", peer, "--initial-cluster", f"default={peer}"]
        c.p["etcd"] = subprocess.Popen(["etcd", "--data-dir", f"{c.d}/etcd", *urls], stderr=subprocess.DEVNULL)
        c.sh("volume", "create", "web", "--size", "4M")
        c.back_up()
        c.restore()
        c.sh("manager", "resume")

        c.stop("manager")
        if "stopped" in sys.argv:
            c.back_up()
        c.edit("manager", lambda text: f'{text}\n[etcd]\nendpoints = ["{client}"]\n')
        migration = ["manager", "migrate", "--config", c.config("manager")]
        c.wait(lambda: not c.run(*migration)[0])
        os.rename(f"{c.d}/mgr/manager.redb.migrated", f"{c.d}/mgr/manager.redb")
        c.sh(*migration)
        c.start("manager")
        c.wait_ok()
        if "etcd" in sys.argv:
            c.back_up()
        c.stop("manager")

        lines = [it for it in c.log("manager").splitlines() if "stonework_manager::audit" in it and 'by="' in it]
        acts = ["restored a back-up", "moved the state to etcd", "began a back-up"]
        counts = [sum(act in it and 'by="the manager"' not in it for it in lines) for act in acts]
        say(*[it for it in lines if any(act in it for act in acts)])
        if counts[:2] != [1, 1] or not counts[2]:
            return f"the log has {dict(zip(acts, counts, strict=True))}"
        if counts[2] != 1 + len(sys.argv[1:]):
            return "a back-up in which no manager took part has no line"


main(case)
