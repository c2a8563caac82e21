"""Seven servers, a volume with two sharers, and no fault. An admin creates 2,750 thin volumes, which nobody attaches or
writes. `volume create` may refuse some. But the servers must count as up, and the guest's writes must end. The admin
deletes 500 of the volumes again before the guest writes.

With `control`, 2,000 volumes are created.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from manager_kit import Site, main, within
from rig import M, Nbd, say


def case(control):
    with Site(servers=7, gateways=2, capacity=[256 * M] * 7) as c:
        c.must("volume", "create", "web", "--size", "64M")
        guest, _ = [Nbd(c.attach("web", g, "--mode", "shared"), timeout=300) for g in (0, 1)]
        assert guest.write(0, b"a" * M) == 0
        with ThreadPoolExecutor(4) as pool:
            create = lambda index: c.run("volume", "create", f"v{index}", "--size", "200G")
            list(pool.map(create, range(2000 if control else 2750)))
            time.sleep(5)
            say(len(c.ask("volume", "list")), "volumes; servers up:", up := c.servers_up())
            list(pool.map(lambda index: c.run("volume", "delete", f"v{index}", "--purge", "--wait", 0), range(500)))

        began, count, write = time.time(), 0, 0
        while write == 0 and time.time() < began + 15:
            write = within(65, lambda count=count: guest.write(count % 512 << 16, os.urandom(1 << 16)))
            count += 1
        say(count, "writes of 64 KiB;", len(c.ask("volume", "list")), "volumes; servers up:", c.servers_up())
        if len(up) < 7 or write != 0:
            return f"{len(up)} of 7 running servers count as up, and the guest's last write: {write}"


main(case)
