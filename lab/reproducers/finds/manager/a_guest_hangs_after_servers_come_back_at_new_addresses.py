"""Twelve servers, a guest on one volume, and two detached volumes. The manager and the servers are stopped cleanly, and
started again, the servers at new addresses. The manager is paused for a second, so that their reports come together.
All have their disks and count as up, so the guest's writes must go on. This is tried up to four times.

With `plain` nothing is paused: the servers start just before the manager.
With `restore` nothing is paused either, and the manager is restored from a back-up.
With `control`, the addresses stay.
"""

import sys
import time

from manager_kit import Site, main, within
from rig import M, Nbd, say


def case(control):
    with Site(servers=12, capacity=[256 * M] * 12) as c:
        guest = Nbd(c.volume("web", "64M"), timeout=200)
        assert guest.write(0, b"a" * M) == 0
        for name in "ab":
            c.must("volume", "create", name, "--size", "4G")
        c.wait_ok()

        servers = [f"s{index}" for index in range(12)]
        for attempt in range(4):
            c.back_up()
            for name in "manager", *servers:
                c.stop(name)
            if "plain" not in sys.argv:
                c.start("manager")
                time.sleep(1)
                c.restore() if "restore" in sys.argv else c.pause("manager")
            for index, name in enumerate(servers):
                ports = [c.port + 10 + index, c.port + 45 + index]
                if not control:
                    c.edit(
                        name,
                        lambda text, attempt=attempt, ports=ports: text.replace(
                            f':{ports[attempt % 2]}"', f':{ports[1 - attempt % 2]}"'
                        ),
                    )
                c.start(name)
            if "plain" in sys.argv:
                c.start("manager")
            time.sleep(1)
            c.resume("manager")
            if "restore" in sys.argv:
                say("resume:", *c.run("manager", "resume", "--wait", 20))
            c.wait(lambda: c.run("server", "list")[0] == 0 and len(c.servers_up()) == 12)

            writes = within(75, lambda: {guest.write(index * 8192, b"b" * 4096) for index in range(4000)})
            if writes != {0}:
                say("attempt", attempt, c.run("status")[1])
                return f"with every node up, the guest's write {writes}"


main(case)
