"""The manager's `data_dir` is copied with `cp -a`. Then an admin that had joined is removed, and an unused admin's token
is revoked. The copy is put back, and moved to etcd with `manager migrate`. A manager must notice a copied `data_dir`,
so neither that admin nor that token may work.

With `control`, the manager is started once on the copy before the move.
"""

import os
import shutil
import subprocess

from manager_kit import Site, main
from rig import M, say


def case(control):
    with Site(capacity=[512 * M] * 6) as c:
        client, peer = (f"http://127.0.0.1:{c.port + it}" for it in (50, 51))
        urls = ["--listen-client-urls", client, "--advertise-client-urls", client, "--listen-peer-urls", peer]
        urls += ["--initial-advertise-peer-urls", peer, "--initial-cluster", f"default={peer}"]
        c.p["etcd"] = subprocess.Popen(["etcd", "--data-dir", f"{c.d}/etcd", *urls], stderr=subprocess.DEVNULL)
        c.volume("web", "16M")
        c.must("join", c.token("admin", "ann"), "--dir", f"{c.d}/ann")
        token = c.token("admin", "bob")
        c.pause("manager")
        subprocess.run(["cp", "-a", f"{c.d}/mgr", f"{c.d}/copy"], check=True)
        c.resume("manager")
        c.wait_ok()
        # The servers would otherwise tell the copy that it is old.
        servers = [f"s{index}" for index in range(6)]
        for name in servers:
            c.stop(name)
        c.must("node", "remove", "ann", "--wait", 0)
        c.must("revoke", "bob", "--wait", 0)

        c.stop("manager")
        shutil.rmtree(f"{c.d}/mgr")
        os.rename(f"{c.d}/copy", f"{c.d}/mgr")
        for name in servers:
            c.start(name)
        if control:
            c.start("manager")
            c.wait(lambda: c.run("volume", "list")[0] == 0)
            c.stop("manager")
        c.edit("manager", lambda text: f'{text}\n[etcd]\nendpoints = ["{client}"]\n')
        c.must("manager", "migrate", "--config", c.config("manager"))
        c.start("manager")
        c.wait_ok()
        joined = c.run("join", token, "--dir", f"{c.d}/bob")
        deleted = c.run("volume", "delete", "web", "--force", config=f"{c.d}/ann/admin.toml")
        say("the revoked token:", joined, "\nthe removed admin:", deleted)
        if not (joined[0] and deleted[0]):
            return f"the revoked token's join exits with {joined[0]}, and the removed admin's delete with {deleted[0]}"


main(case)
