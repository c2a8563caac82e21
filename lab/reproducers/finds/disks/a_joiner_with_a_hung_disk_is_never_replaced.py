"""A running server that makes no progress must be replaced after `grace_seconds` + `stall_seconds` (P27, P63).

Needs root. Both settings are 3 s.

1. s0 is drained. The new server s6 has a frozen file system, so its writes hang, as those to a dying disk do.
2. A healthy spare server, s7, joins once s6 has been given the shards.
3. Within a minute the spare must have taken the place of s6, and the cluster must be ok.

With `control` nothing is frozen.
"""

import subprocess
import time

from disks_kit import (
    IS_CONTROL,
    MountedCluster,
    admin,
    configure_manager,
    enter_mount_namespace,
    main,
    pattern,
    servers,
)
from rig import M, Nbd, say


def play():
    with MountedCluster("ext4", 400 * M, mounted=[6], capacity=[256 * M] * 6) as c:
        configure_manager(c, "grace_seconds = 3\nstall_seconds = 3")
        assert not Nbd(c.volume("v", "32M")).write(0, pattern(0, 32 * M))
        c.sh("volume", "detach", "v")
        c.sh("status", "--wait-ok", 60)
        c.sh("throttle", "1M")

        start, c.start = c.start, lambda name: None
        c._add_server(6, 256 * M)
        c.start = start
        c.sh("server", "drain", "s0", "--no-wait")
        c.start("s6")
        c.wait(lambda: servers(c)["s6"]["groups"])
        time.sleep(0.3)
        if not IS_CONTROL:
            subprocess.run(["fsfreeze", "-f", c.mounts[0]], check=True)
        time.sleep(1)
        c._add_server(7, 256 * M)

        say(admin(c, "server", "drain", "s0", timeout=60))
        code, words = admin(c, "status", "--wait-ok", 65)
        say(words)
        say(c.sh("server", "list"))
        now = servers(c)
        if code and now["s6"]["groups"] > now["s6"]["in_sync_groups"]:
            return f"s6 has stalled for over a minute and is still in {now['s6']['groups']} groups, while s0 is {now['s0']['state']}"


enter_mount_namespace()
main(play)
