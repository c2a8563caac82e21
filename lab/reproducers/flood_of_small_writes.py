#!/usr/bin/env python3
"""A guest keeps 240 connections full of small writes to one sector, at a gateway with one worker.

The reads of another volume's guest must end meanwhile.
"""

import select
import threading
import time

from rig import *

WRITES = memoryview((Nbd.head(WRITE, 0, 512) + b"x" * 512) * 64)


def flood(links):
    sent = dict.fromkeys(links, 0)
    while sent:
        readable, writable, _ = select.select(list(sent), list(sent), [])
        for link in {*readable, *writable}:
            try:
                if link in readable and not link.recv(1 << 16):
                    del sent[link]
                elif link in writable:
                    sent[link] += link.send(WRITES[sent[link] % len(WRITES) :])
            except ConnectionError:
                del sent[link]


with Cluster(gateway_toml="workers = 1") as c:
    hostile, bystander = c.volume("hostile", "32M"), Nbd(c.volume("bystander", "32M"))
    guests = [Nbd(hostile) for _ in range(240)]
    for guest in guests:
        guest.read(0, 512)
        guest.s.setblocking(False)
    threading.Thread(target=flood, args=([guest.s for guest in guests],), daemon=True).start()

    waits = []
    try:
        for _ in range(20):
            time.sleep(0.5)
            began = time.monotonic()
            bystander.read(0, 512)
            waits.append(time.monotonic() - began)
    except TimeoutError:
        pass
    say(f"{len(waits)} reads have ended, the longest after {max(waits, default=0):.2f} s")
    verdict(len(waits) < 20, "a bystander's read hangs")
