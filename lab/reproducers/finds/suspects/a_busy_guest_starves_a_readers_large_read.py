#!/usr/bin/env python3
"""A guest writes steadily, and a reader on a host with a link of 100 Mbit/s asks for 32 MiB that nobody writes. There is no fault.

Alone, that read takes 3 s. It must end within 40 s beside the guest too (P7; P42: readers "only pause for a close").
With `control`, the guest overwrites one block only, so that its log does not fill. With `sharers`, both hosts are sharers.
With `small`, the read has 2 MiB, as those of `qemu-img convert` do.
"""

import contextlib
import itertools
import socket
import sys
import threading
import time

import suspects_kit
from rig import M, Nbd, say
from suspects_kit import IS_CONTROL, Background, Wired, block, main, shown

BYTES_PER_SECOND, LENGTH = 12_500_000, (2 if "small" in sys.argv else 32) * M
wire, free_at = threading.Lock(), [0.0]


class Link(suspects_kit.Link):
    """All that the servers send to g1 shares one wire."""

    def _pump(self, source, sink, is_held):
        if self.pair[0] != "g1" or self.pair[1] == "manager" or source is self.ends[0]:
            return super()._pump(source, sink, is_held)
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 18):
                with wire:
                    free_at[0] = due = max(free_at[0], time.time() - 0.02) + len(data) / BYTES_PER_SECOND
                time.sleep(max(0, due - time.time()))
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)


def case():
    suspects_kit.Link = Link
    with Wired(gateways=2, capacity=[200 * M] * 6) as c:
        data = block("old", LENGTH)
        guest = Nbd(c.volume("v", "48M"))
        assert not guest.write(0, data)
        if "sharers" in sys.argv:
            c.sh("volume", "detach", "v")
            guest = Nbd(c.attach("v", 0, "--mode", "shared"))
        reader = Nbd(c.attach("v", 1, "--mode", "shared" if "sharers" in sys.argv else "read-only"))
        began = time.time()
        assert reader.read(0, LENGTH) == data
        say(f"alone, the read takes {time.time() - began:.1f} s")

        written = []

        def write():
            size = 4096 if IS_CONTROL else M // 4
            for offset in itertools.cycle([32 * M] if IS_CONTROL else range(32 * M, 48 * M, size)):
                assert not guest.write(offset, block("new", size))
                written.append(size)

        Background(write)
        time.sleep(1)
        began, got = time.time(), Background(reader.read, 0, LENGTH).result(40)
        rate = f"{sum(written) / M / (time.time() - began + 1):.1f} MiB/s"
        say(f"after {time.time() - began:.1f} s, with the guest at {rate}:", c.run("status")[1])
        if got != data:
            return f"a read of {LENGTH // M} MiB has {shown(got)} in 40 s, while the guest writes elsewhere at {rate}"


main(case)
