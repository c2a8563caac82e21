#!/usr/bin/env python3
"""On full disks, one sharer overwrites steadily. The other's host is 400 ms away, and it reads one block and overwrites
one, which nobody else touches. There is no fault. Both must end (P7; P35: reads and overwrites go on; P42).

With `control`, the near sharer is idle. A number is another round trip, in milliseconds.
"""

import contextlib
import queue
import random
import socket
import sys
import time

import suspects_kit
from rig import WRITE, M, Nbd, say
from suspects_kit import IS_CONTROL, Background, Wired, block, main

DELAY = next((int(it) for it in sys.argv if it.isdigit()), 400) / 2000
SMALL, DEPTH, PATIENCE = 64 << 10, 16, 35


class Link(suspects_kit.Link):
    def _pump(self, source, sink, is_held):
        if self.pair[0] != "g1":
            return super()._pump(source, sink, is_held)
        under_way = queue.Queue()

        def deliver():
            while (next_one := under_way.get())[1]:
                time.sleep(max(0, next_one[0] - time.time()))
                sink.sendall(next_one[1])
            sink.shutdown(socket.SHUT_WR)

        Background(deliver)
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 18):
                under_way.put((time.time() + DELAY, data))
        under_way.put((0, b""))


def case():
    suspects_kit.Link = Link
    with Wired(gateways=2, capacity=[32 * M] * 6, gateway_toml="wait_for_room_seconds = 0") as c:
        disk, end, data = Nbd(c.volume("v", "1G")), 0, block("old", M)
        while not disk.write(end, data):
            end += M
        c.sh("volume", "detach", "v")
        near, far = (Nbd(c.attach("v", g, "--mode", "shared"), timeout=200) for g in (0, 1))
        began = time.time()
        assert not far.write(4096, block("far")) and far.read(0, 4096) == block("old")
        say(f"alone, an overwrite and a read take {time.time() - began:.1f} s")

        answered = []

        def overwrite():
            def send():
                near.s.sendall(near.head(WRITE, random.randrange(M, end, SMALL), SMALL) + block("near", SMALL))

            for _ in range(DEPTH):
                send()
            while not near.reply()[0]:
                answered.append(send())

        if not IS_CONTROL:
            Background(overwrite)
        time.sleep(1)
        far.s.sendall(far.head(0, 0, 4096, 0) + far.head(WRITE, 8192, 4096, 1) + block("far"))
        began, waiting = time.time(), {0: "read", 1: "overwrite"}

        def listen():
            while waiting:
                errno, cookie = far.reply()
                assert not errno and (cookie or far.get(4096) == block("old"))
                say(f"the {waiting.pop(cookie)} has ended after {time.time() - began:.1f} s")

        Background(listen).join(PATIENCE)
        if left := " and ".join(waiting.values()):
            return f"a sharer's {left} of 4 KiB got no answer in {PATIENCE} s, while {len(answered)} writes of the other did"


main(case)
