"""A survivor's read stalls for half a minute, or for three with no manager, where GUESTS says "a second or two" (P7, P43).

No server lies, and only one is away at a time.

1. Fifteen hosts each write their own block, as into a heartbeat area, while they cannot reach s5.
2. The first host dies, with its next write at two members.
3. s5 is reachable again, and s4 dies. A sixteenth host reads the area.

The reader starts again for each writer that it meets, and doubles its patience each time, up to 60 s. It then spends
all of that on each question about the entry in doubt. With `outage` no manager runs. With `--control`, s5 misses nothing.
"""

import sys
import time

from rig import WRITE, M, Nbd, say
from suspects_kit import Background, Wired, block, main, servers

IS_CONTROL = bool({"control", "--control"} & set(sys.argv))
WRITERS = next((int(it) for it in sys.argv if it.isdigit()), 15)
PATIENCE = 200 if "patient" in sys.argv else 12


class Crowd(Wired):
    def _add_gateway(self, index, toml, tcp):
        """The rig has ports for the metrics of four gateways."""
        self.port += 100
        start, self.start = self.start, lambda _: None
        super()._add_gateway(index, toml, tcp)
        self.port, self.start = self.port - 100, start
        self.start(f"g{index}")


def case():
    with Crowd(gateways=WRITERS + 1, capacity=[400 * M] * 6) as c:
        c.sh("volume", "create", "v", "--size", "16M")
        uris = [c.attach("v", g, "--mode", "shared") for g in range(WRITERS + 1)]
        *writers, survivor = disks = [Nbd(uri, timeout=300) for uri in uris]
        for _ in range(2):
            assert not any(disk.write(M, block("hello")) for disk in disks)

        c.cut(*[(f"g{g}", "s5") for g in range(WRITERS) if not IS_CONTROL])
        for g, disk in enumerate(writers):
            assert not disk.write(4096 * g, block(f"host {g}"))

        # The first round reaches five members, and the second only s0 and s1.
        c.answers_held.update(("g0", it) for it in servers(6))
        writers[0].s.sendall(Nbd.head(WRITE, 0, 4096) + block("dying"))
        time.sleep(0.3)
        c.requests_held.update(("g0", it) for it in servers(2, 6))
        c.answers_held.clear()
        time.sleep(0.5)
        c.kill("g0")
        c.cut(*c.requests_held)
        time.sleep(1.5)
        c.heal()
        c.kill("s4")
        if "outage" in sys.argv:
            c.kill("manager")

        began = time.time()
        data = Background(survivor.read, 0, 4096 * WRITERS).result(PATIENCE)
        say(f"the read has taken {time.time() - began:.2f} s")
        if not isinstance(data, bytes):
            return f"five servers are up, and after {PATIENCE} s the survivor's read has: {data}"
        assert data[4096:] == b"".join(block(f"host {g}") for g in range(1, WRITERS))


main(case)
