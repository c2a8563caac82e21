"""A volume whose servers are all up waits for over a minute, because other volumes of its host have lost theirs (P7, P90).

A gateway with the least memory has 200 volumes on servers s0 to s5, of which four are killed. Six more servers join, and
the volume `good` is made on servers that are up, and is written. The gateway is restarted. A read of `good` must end.

With `control`, the 200 volumes are attached to another gateway, which is restarted too.
"""

import time

from clients_common import IS_CONTROL, judge
from rig import Cluster, M, Nbd, say


def main():
    with Cluster(gateways=2, gateway_toml=f"memory_bytes = {512 * M}", capacity=[4000 * M] * 6) as c:
        for index in range(200):
            assert Nbd(c.volume(f"v{index}", "64M", g=int(IS_CONTROL))).write(0, b"a" * 4096) == 0
        for index in range(4):
            c.kill(f"s{index}")
        for index in range(6, 12):
            c._add_server(index, 4000 * M)
        c.wait(lambda: set(c.servers_up()) == {f"s{index}" for index in range(4, 12)})
        uri = c.volume("good", "64M")
        assert Nbd(uri).write(0, b"g" * M) == 0

        for gateway in ("g0", "g1"):
            c.kill(gateway)
            c.start(gateway)
        began = time.time()
        c.wait(lambda: c.log("g0").count("serving good (") == 2, 90)
        try:
            assert Nbd(uri, timeout=65).read(0, 512) == b"g" * 512
        except TimeoutError:
            return True
        say(f"the read has ended {time.time() - began:.1f} s after the restart")
        return time.time() - began > 60


judge(main, "a read of a volume whose servers are all up has waited for over 60 s")
