"""A sharer's write never ends while another host merely reads the block (P7, P22, P42).

Nobody lies, nothing is down, and no byte is lost.

1. Host A reaches s0 and s1 at once. What it sends to the other servers takes 1.3 s, as over a congested uplink.
2. Host B reads a block ten times a second, as it would a lease or a heartbeat.
3. A writes that block once. Its two rounds should take 2.6 s.

B finds the entry at two members, and after a second has the log closed. The close drops the entry, A writes it again
into the next log, and so on without end. With `--control`, B reads another block.
"""

import contextlib
import queue
import sys
import time

import suspects_kit
from rig import M, Nbd, say
from suspects_kit import Background, Wired, block, main, servers

IS_CONTROL = bool({"control", "--control"} & set(sys.argv))
OLD, NEW, DELAY = block("old"), block("new"), 1.3
PATIENCE = 150 if "patient" in sys.argv else 20
SLOW = set()


class DelayLine:
    """Stands for a socket, and passes on what is sent to it after the delay, while the pair is in `SLOW`."""

    def __init__(self, pair, sink):
        self.pair, self.sink, self.line, self.shutdown = pair, sink, queue.Queue(), sink.shutdown
        Background(self.deliver)

    def sendall(self, data):
        self.line.put((time.time() + DELAY * (self.pair in SLOW), data))

    def deliver(self):
        with contextlib.suppress(OSError):
            while True:
                due, data = self.line.get()
                time.sleep(max(due - time.time(), 0))
                self.sink.sendall(data)


class SlowLink(suspects_kit.Link):
    def _pump(self, source, sink, is_held):
        super()._pump(source, DelayLine(self.pair, sink) if source is self.ends[0] else sink, is_held)


def poll(disk):
    while True:
        assert disk.read(4096 * IS_CONTROL, 4096) in (OLD, NEW)
        time.sleep(0.1)


def case():
    suspects_kit.Link = SlowLink
    with Wired(gateways=2, capacity=[200 * M] * 6) as c:
        c.sh("volume", "create", "v", "--size", "16M")
        a, b = (Nbd(uri, timeout=300) for uri in [c.attach("v", g, "--mode", "shared") for g in (0, 1)])
        assert not b.write(4096, OLD) and not a.write(0, OLD)
        c.wait_ok()
        assert a.read(0, 4096) == b.read(0, 4096) == OLD

        SLOW.update(("g0", it) for it in servers(2, 6))
        Background(poll, b)
        began, logs = time.time(), c.metric(1, "shared_logs_total")
        outcome = Background(a.write, 0, NEW).result(PATIENCE)
        closes = int(c.metric(1, "shared_logs_total") - logs)
        say(f"after {time.time() - began:.1f} s and {closes} closes, the write has: {outcome}")
        if outcome != 0:
            return f"nobody is faulty, and after {PATIENCE} s and {closes} closes A's write of 4 KiB has: {outcome}"


main(case)
