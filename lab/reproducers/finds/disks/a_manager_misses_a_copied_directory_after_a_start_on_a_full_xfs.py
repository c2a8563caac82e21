"""A manager notices a `data_dir` that was copied back (P89).

Needs root. The manager's `data_dir` is on XFS.

1. The admin stops the manager, and copies its directory aside with `cp -a`.
2. The manager starts while another program has filled the file system. That program's file is then removed.
3. Later the admin stops the manager, and copies the old files back over the directory.
4. The manager must say that its state is a copy, and a token that was used meanwhile must admit no second node (P59).

With `--control` the file system is never full.
"""

import os
import subprocess
import sys

from disks_kit import (
    MountedCluster,
    admin,
    enter_mount_namespace,
    fill_file_system,
    main,
    stop,
)
from rig import M, say

IS_CONTROL = bool({"control", "--control"} & set(sys.argv[1:]))


class Site(MountedCluster):
    def _add_manager(self):
        os.symlink(self.mount("-manager"), f"{self.d}/mgr")
        super()._add_manager()

    def start_manager(self):
        reports = self.log("manager").count("a server is up")
        self.start("manager")
        self.wait(lambda: self.log("manager").count("a server is up") >= reports + 6, 20)


def play():
    with Site("xfs", 320 * M, mounted=[], capacity=[64 * M] * 6, gateways=0) as c:
        token = c.token("gateway", "host")
        stop(c, "manager")
        subprocess.run(["cp", "-a", f"{c.d}/mgr/.", f"{c.d}/aside"], check=True)
        if not IS_CONTROL:
            fill_file_system(c.mounts[0])
        c.start_manager()
        if not IS_CONTROL:
            os.truncate(f"{c.mounts[0]}/other", 0)
        c.sh("join", token, "--dir", f"{c.d}/first")

        stop(c, "manager")
        subprocess.run(["cp", "-a", f"{c.d}/aside/.", f"{c.d}/mgr/"], check=True)
        c.start_manager()
        code, text = admin(c, "join", token, "--dir", f"{c.d}/second", timeout=10)
        say("the second join:", code, text[:200])
        if "state is a copy" not in c.log("manager"):
            return "the manager has not noticed the copy" + ", and a used token has admitted another key" * (code == 0)


enter_mount_namespace()
main(play)
