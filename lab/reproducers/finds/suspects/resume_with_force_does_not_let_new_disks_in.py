"""Servers with empty disks count as down after the manager's start, until `resume --force` (MANAGER, "Starting from outdated
state"; entry 2660).

Four of six servers get new disks while the manager is off. The admin runs the command that MANAGER and the servers' logs
give. It succeeds, so the four must be up soon.

With `control`, the manager runs on.
"""

import time

from rig import PURGE, M, say
from suspects_kit import IS_CONTROL, Site, main, servers


def case():
    with Site(capacity=[64 * M] * 6, gateways=0) as c:
        c.sh("volume", "create", "v", "--size", "4M")
        c.wait_ok()
        c.sh("volume", "delete", "v", *PURGE)
        stopped = ["manager"] * (not IS_CONTROL) + servers(4)
        for name in stopped:
            c.kill(name)
        for name in servers(4):
            c.wipe(name)
        for name in stopped:
            c.start(name)
        time.sleep(3)

        say(c.sh("manager", "resume", "--force", "--manager-key", f"{c.d}/manager.key"))
        c.run("server", "accept-disk", *servers(4))
        end = time.time() + 20
        while len(up := c.servers_up()) < 6 and time.time() < end:
            time.sleep(0.5)
        if len(up) < 6:
            return f"`resume --force` has succeeded, all six servers run, and only {len(up)} are let in"


main(case)
