"""A drain whose joiner makes steady progress must not end before the joiner has the data (P27, P63).

`stonework server drain` moves "all of a server's data to other servers", waits "until that is done", and "costs no
redundancy". A joiner is given up only after `grace_seconds` + `stall_seconds` *without progress*.

Their defaults add up to 20 minutes, which the move of a real disk far outlasts. This script sets 3 + 3 seconds, and a
throttle at which the move of one group with 8,000 segments takes 45 s. No node fails. The script follows each move in
`status --json`. None may end below 50% while it is still gaining. It needs 4.5 GB.

With `control` the two settings keep their defaults, so that the move is shorter than their sum.
"""

import time

from disks_kit import IS_CONTROL, configure_manager, main, pattern, servers, status
from rig import Cluster, M, Nbd, say

VOLUME_BYTES, RUN_BYTES = 2048 * M, 256 << 10


def play():
    with Cluster(capacity=[720 * M] * 6) as c:
        if not IS_CONTROL:
            configure_manager(c, "grace_seconds = 3\nstall_seconds = 3")
        data = pattern("v", RUN_BYTES)
        # A volume that begins small has one group, which so gets many segments.
        c.sh("volume", "create", "v", "--size", "1M")
        # It gets no further groups if it grows while too few servers are up for one.
        c.kill("s5")
        c.wait(lambda: len(c.servers_up()) == 5)
        c.sh("volume", "resize", "v", "--size", VOLUME_BYTES, "--force")
        c.start("s5")
        c.sh("status", "--wait-ok", 60)
        disk = Nbd(c.attach("v"))
        assert not any(disk.write(offset, data) for offset in range(0, VOLUME_BYTES, RUN_BYTES))
        c.sh("volume", "detach", "v")
        c.sh("status", "--wait-ok", 60)
        c.sh("throttle", "12M")
        before = servers(c)["s0"]

        # The new server is registered first, so that all its shards come from the drain and none from rebalancing.
        start, c.start = c.start, lambda name: None
        c._add_server(6, 720 * M)
        c.sh("server", "drain", "s0", "--no-wait")
        start("s6")

        history, end = {}, time.time() + 75
        while time.time() < end:
            time.sleep(1)
            for move in (moves := status(c)["moves"]):
                history.setdefault(move["group"], []).append(move["progress_permille"])
            if servers(c)["s0"]["state"] == "drained":
                break
        for move in moves:
            del history[move["group"]]
        for group, permilles in history.items():
            say(f"the move in group {group}, in permille, second by second until its end:", *permilles)
        short_groups = sum(it[-3:][0] < it[-1] < 500 for it in history.values())
        time.sleep(1)
        now = servers(c)
        say(c.sh("server", "list"))
        if short_groups:
            mib = lambda server: server["used_bytes"] >> 20
            return (
                f"s0 deleted a shard of which s6 was still copying the first half; "
                f"it is {now['s0']['state']} with "
                f"{mib(now['s0'])} of its {mib(before)} MiB, and s6 has {mib(now['s6'])}"
            )


main(play)
