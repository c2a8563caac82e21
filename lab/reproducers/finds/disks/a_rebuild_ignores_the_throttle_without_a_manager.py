"""A server rebuilds no faster than `throttle` allows (P70).

1. The throttle is 1M. s0 is down while a guest writes 256 MiB, so it lacks 64 MiB.
2. s0 starts, and rebuilds at that rate. The manager stops, and s0 is restarted.
3. Five seconds later s0 may have rebuilt about 5 MiB more.

With `control` the manager keeps running.
"""

import time

from disks_kit import IS_CONTROL, main, pattern, server_metric, servers, stop
from rig import Cluster, M, Nbd, say


def play():
    with Cluster(capacity=[128 * M] * 6) as c:
        disk, data = Nbd(c.volume("v", "256M")), pattern(0, M)
        c.sh("throttle", "1M")
        stop(c, "s0")
        assert not any(disk.write(index * M, data) for index in range(256))
        c.sh("volume", "detach", "v")
        c.start("s0")
        c.wait(lambda: servers(c)["s0"]["rebuilt_bytes"] > 2 * M)

        if not IS_CONTROL:
            stop(c, "manager")
        stop(c, "s0")
        c.start("s0")
        began = time.time()
        time.sleep(5)
        rate = server_metric(c, 0, "rebuilt_bytes_total") / M / (time.time() - began)
        say(f"{rate:.1f} MiB a second")
        return rate > 3 and f"s0 has rebuilt at least {rate:.0f} MiB a second, with a throttle of 1"


main(play)
