"""The manager must outlive a full file system that it shares, and start on one (P35, P75).

Needs root. The manager's `data_dir` is on ext4, or on `xfs` or `tmpfs`. Another program takes all the free space there,
and whatever becomes free. Volumes are then created, written and deleted, before and after a crash of the manager.

With `control` there is no other program.
"""

import os
import sys

from disks_kit import (
    IS_CONTROL,
    MountedCluster,
    enter_mount_namespace,
    fill_file_system,
    main,
)
from rig import M, Nbd


class Site(MountedCluster):
    def _add_manager(self):
        os.symlink(self.mount("-manager"), f"{self.d}/mgr")
        super()._add_manager()


def play():
    kind = next((it for it in ("xfs", "tmpfs") if it in sys.argv), "ext4")
    with Site(kind, 320 * M, mounted=[], capacity=[256 * M] * 6) as c:
        for index in range(20):
            if not IS_CONTROL:
                fill_file_system(c.mounts[0])
            if index == 10:
                c.kill("manager")
                c.start("manager")
                c.wait(lambda: c.p["manager"].poll() is not None or c.log("manager").count("a server is up") >= 12)
            for name in "abcde":
                c.sh("volume", "create", f"{name}{index}", "--size", "1M", check=False)
                if c.p["manager"].poll() is not None:
                    return f"the manager has exited in round {index}: {c.log('manager')[-300:]}"
            assert not Nbd(c.volume("v", "16M")).write(0, b"v" * M)
            c.sh("volume", "delete", "v", "--force", "--purge")


enter_mount_namespace()
main(play)
