#!/usr/bin/env python3
"""Loads NBD volumes, and records what was sent and what came back. THIS OVERWRITES THE VOLUMES.

A volume is cut into units, and each write fills its units with bytes that name the volume, the unit and the write.
A history is a directory of files of JSON lines. All are written on one machine, so they share one monotonic clock.
"""

import argparse
import asyncio
import hashlib
import itertools
import json
import os
import random
import signal
import struct
import time
from pathlib import Path

import nbd

ZEROS, JUNK = 0, -1
HOT_SPOTS = 8
# The shares of reads, writes and zeroings. A zeroed block counts as new, so full disks would refuse to write it again.
MIXES = {"all": [48, 49, 3], "overwrites": [50, 50, 0], "reads": [1, 0, 0]}
write_ids = itertools.count((random.SystemRandom().getrandbits(30) + 1) << 32)


def contents(volume, unit, index, write_id):
    head = struct.pack("<QQ", write_id, index)
    return head + hashlib.shake_128(volume.encode() + head).digest(unit - len(head))


def identify(volume, unit, first, data):
    """The write that each unit of `data` came from. Every byte is compared."""
    values = []
    for index, start in enumerate(range(0, len(data), unit), first):
        piece = data[start : start + unit]
        (write_id,) = struct.unpack_from("<Q", piece)
        values.append(
            write_id if piece == (contents(volume, unit, index, write_id) if write_id else bytes(unit)) else JUNK
        )
    return values


def mark(history, what, *details):
    Path(history).mkdir(parents=True, exist_ok=True)
    with open(Path(history, "marks"), "a") as file:
        file.write(json.dumps([time.monotonic(), what, *details]) + "\n")  # in one write, since threads mark side by side


def marks(history):
    return [json.loads(line) for line in open(Path(history, "marks"))]


def open_log(history):
    return open(Path(history, f"calls-{os.getpid()}-{time.monotonic_ns()}"), "w", buffering=1)


class Guest:
    """Uses one volume through one gateway."""

    def __init__(self, history, log, uri, mix="all"):
        self.log, self.uri, self.mix = log, uri, MIXES[mix]
        self.gateway, self.volume = uri.split("/")[2:]
        unit, _, access = next(m[3:] for m in marks(history) if m[1:3] == ["volume", self.volume])
        self.unit, self.is_sharer = int(unit), access == "shared"
        sockets = {m[2]: m[3] for m in marks(history) if m[1] == "socket" and self.is_sharer}
        self.guests_socket = sockets.get(self.gateway)

    async def connect(self, stop=None):
        # Before Python 3.12, a dial that is refused just as its task is cancelled swallows the cancellation.
        while not (stop and stop.is_set()):
            try:
                return await nbd.Connection.open(self.uri, self.guests_socket)
            except nbd.Lost:
                await asyncio.sleep(0.2)

    async def call(self, connection, command, first, count):
        value = next(write_ids) if command == nbd.WRITE else ZEROS
        data = b"".join(contents(self.volume, self.unit, first + i, value) for i in range(count if value else 0))
        outcome, start = "open", time.monotonic()
        try:
            data = await connection.call(command, first * self.unit, count * self.unit, data)
            outcome = "ok"
        except nbd.Lost:
            outcome = "lost"
        except nbd.Refused as error:
            outcome = f"error {error}"
        finally:
            end = time.monotonic()
            if command == nbd.READ:
                value = identify(self.volume, self.unit, first, data)
            kind = "read" if command == nbd.READ else "write"
            line = [self.volume, self.gateway, kind, first, count, start, end, outcome, value, connection.opened]
            print(json.dumps(line), file=self.log)
        return outcome

    async def keep_calling(self, connection, pause, stop):
        units = connection.size // self.unit
        while not stop.is_set():
            count = random.choices([1, 2, 4, 17, 96], [60, 20, 15, 4, 1])[0]
            # Hot spots straddle the edges of extents.
            hot = units // HOT_SPOTS * random.randrange(HOT_SPOTS) + random.randint(-3, 3)
            first = min(max(random.choice([hot, random.randrange(units)]), 0), units - count)
            command = random.choices([nbd.READ, nbd.WRITE, nbd.WRITE_ZEROES], self.mix)[0]
            if await self.call(connection, command, first, count) != "ok":
                return
            await asyncio.sleep(random.expovariate(1 / pause))

    async def load(self, depth, rate, stop):
        while not stop.is_set():
            connecting = asyncio.create_task(self.connect(stop))
            await asyncio.wait([connecting, asyncio.create_task(stop.wait())], return_when=asyncio.FIRST_COMPLETED)
            if stop.is_set():
                return
            connection = connecting.result()
            await asyncio.gather(*(self.keep_calling(connection, depth / rate, stop) for _ in range(depth)))
            connection.close()
            await asyncio.sleep(0.1)

    async def sweep(self, command, share=1.0):
        connection = await self.connect()
        count = (1 << 20) // self.unit
        for first in range(0, int(connection.size // self.unit * share), count):
            if (outcome := await self.call(connection, command, first, count)) != "ok":
                raise SystemExit(f"{self.uri}: {outcome}")
        if self.is_sharer:
            await connection.disconnect()


async def run(arguments, log):
    guests = [Guest(arguments.history, log, uri, arguments.mix) for uri in arguments.words]
    if arguments.action == "load":
        stop = asyncio.Event()
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stop.set)
        work = asyncio.gather(
            *(guest.load(arguments.depth, arguments.rate, stop) for guest in guests for _ in range(2))
        )
        await asyncio.wait([work, asyncio.create_task(stop.wait())], return_when=asyncio.FIRST_COMPLETED)
    elif arguments.action == "fill":
        # The rest is left unwritten, and must read as zeros.
        work = asyncio.gather(*(guest.sweep(nbd.WRITE, arguments.share) for guest in guests))
    else:
        work = asyncio.gather(*(guest.sweep(nbd.READ) for guest in guests))
    await asyncio.wait_for(work, arguments.patience)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=["mark", "fill", "load", "read-all"], help="load goes on until SIGTERM")
    parser.add_argument("history")
    parser.add_argument("words", nargs="+", help="nbd://HOST:PORT/VOLUME; or a mark, as check.py describes them")
    parser.add_argument("--depth", type=int, default=3, help="requests in flight on each of two connections to a URI")
    parser.add_argument("--rate", type=float, default=80, help="requests a second on each connection")
    parser.add_argument("--mix", choices=MIXES, default="all", help="what the load sends")
    parser.add_argument("--share", type=float, default=0.75, help="how much of each volume is filled")
    parser.add_argument("--patience", type=float, default=120, help="seconds to wait for the last answers")
    arguments = parser.parse_args()
    if arguments.action == "mark":
        return mark(arguments.history, *arguments.words)
    with open_log(arguments.history) as log:
        asyncio.run(run(arguments, log))


if __name__ == "__main__":
    main()
