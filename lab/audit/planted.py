#!/usr/bin/env python3
"""Shows that the check can fail: against brute force on small histories, and on an NBD server with planted faults."""

import asyncio
import contextlib
import io
import itertools
import json
import math
import random
import struct
import tempfile
from pathlib import Path

import check
import nbd
import record
from register import Access, first_unexplained

UNIT, BLOCK, SIZE = 512, 4096, 64 << 10
# Each fault, and the kind of violation that it must be reported as.
FAULTS = {
    "none": None,
    "drops a write": "order",
    "acknowledges early": "order",
    "reads from an old copy": "order",
    "repeats an old write": "order",
    "flips a bit": "junk",
    "reads the wrong place": "junk",
    "writes a block in two steps": "torn",
    "lets a dead write surface late": "order",
    "ignores the fence": "fence",
    "answers without a quorum": "quorum",
    "fails a call": "error",
    "never answers a call": "progress",
}
# What an idle machine does in the three seconds of a recording. A torn block shows in one call of 250.
LEAST_CALLS = 2500
FAULTS_THAT_STOP_CALLS = "lets a dead write surface late", "never answers a call"


def by_brute_force(accesses, value=0):
    if not any(access.certain for access in accesses):
        return True
    deadline = min(access.end for access in accesses)
    for access in accesses:
        rest = [other for other in accesses if other is not access]
        if access.start <= deadline and (access.writes or access.value == value) and by_brute_force(rest, access.value):
            return True
        if not access.certain and by_brute_force(rest, value):
            return True
    return False


def compare_with_brute_force(rounds=30_000):
    rng, good = random.Random(1), 0
    for _ in range(rounds):
        values = [rng.choice([0, i, i]) for i in range(1, rng.randint(2, 5))]
        accesses = []
        for writes, value in [(True, v) for v in values] + [
            (False, rng.choice([0] + values)) for _ in range(rng.randint(1, 4))
        ]:
            start, certain = rng.random(), not writes or rng.random() < 0.7
            end = start + rng.random() / 2 if certain or rng.random() < 0.5 else math.inf
            accesses.append(Access(start, end, writes, value, certain))
        expected = by_brute_force(accesses)
        assert (first_unexplained(accesses) is None) == expected, accesses
        good += expected
    print(f"the search agrees with brute force on {rounds} histories, of which {good} are linearizable")


class FaultyDisk:
    def __init__(self, fault):
        self.fault, self.disk, self.old = fault, bytearray(SIZE), bytes(SIZE)
        self.requests, self.tasks = itertools.count(1), []

    async def serve(self, reader, writer):
        with contextlib.suppress(EOFError, OSError, asyncio.CancelledError):
            writer.write(b"NBDMAGICIHAVEOPT\0\3")
            await reader.readexactly(struct.unpack(">16xI", await reader.readexactly(20))[0])
            writer.write(struct.pack(">QH", SIZE, 1))
            while True:
                _, _, command, cookie, offset, length = nbd.REQUEST.unpack(await reader.readexactly(nbd.REQUEST.size))
                data = await reader.readexactly(length) if command == nbd.WRITE else bytes(length)
                self.tasks.append(asyncio.create_task(self.answer(writer, command, cookie, offset, data)))

    async def answer(self, writer, command, cookie, offset, data):
        fault = self.fault if next(self.requests) % 20 == 0 else "none"
        place, reply = slice(offset, offset + len(data)), b""
        later = asyncio.get_running_loop().call_later
        await asyncio.sleep(random.random() / 500)
        if fault == "never answers a call":
            return
        if command == nbd.READ:
            reply = bytearray((self.old if fault == "reads from an old copy" else self.disk)[place])
            reply[-1] ^= fault == "flips a bit"
            if fault == "reads the wrong place":
                reply = self.disk[: len(data)]
        elif fault in ("acknowledges early", "lets a dead write surface late"):
            later(0.1 if fault == "acknowledges early" else 0.4, self.disk.__setitem__, place, data)
            if fault != "acknowledges early":
                return writer.close()
        elif fault != "drops a write":
            if fault == "reads from an old copy":
                self.old = bytes(self.disk)
            if fault == "writes a block in two steps":
                self.disk[offset : offset + UNIT] = data[:UNIT]
                await asyncio.sleep(0.05)
            if fault == "repeats an old write":
                later(0.2, self.disk.__setitem__, place, data)
            self.disk[place] = data
        if not writer.is_closing():
            writer.write(nbd.REPLY.pack(nbd.REPLY_MAGIC, 5 if fault == "fails a call" else 0, cookie))
            writer.write(b"" if fault == "fails a call" else reply)


async def record_on(fault, history):
    disk = FaultyDisk(fault)
    server = await asyncio.start_server(disk.serve, "127.0.0.1", 0)
    record.mark(history, "volume", "v", UNIT, BLOCK, "exclusive")
    record.mark(history, "phase", fault, "no-answers" if fault == "answers without a quorum" else "patient")
    if fault == "ignores the fence":
        record.mark(history, "holder", "v", "another:1")
    with open(f"{history}/calls-0", "w") as log:
        guest, stop = (
            record.Guest(history, log, f"nbd://127.0.0.1:{server.sockets[0].getsockname()[1]}/v"),
            asyncio.Event(),
        )
        loads = asyncio.gather(*(guest.load(3, 1000, stop) for _ in range(2)))
        await asyncio.sleep(3)
        while len(disk.tasks) < LEAST_CALLS and fault not in FAULTS_THAT_STOP_CALLS and not loads.done():
            await asyncio.sleep(0.1)
        stop.set()
        with contextlib.suppress(asyncio.TimeoutError):
            await asyncio.wait_for(loads, 3)


def judge_written_histories():
    """The rules for phases, and for zeros, each on the few calls that break it and on a twin that does not."""

    def found(expectation, *calls, access="exclusive"):
        marks = [[0, "volume", "v", UNIT, BLOCK, access], [0, "holder", "v", "heir"], [0, "onlooker", "reader"]]
        marks += [[10, "phase", "p", expectation], [20, "phase", "q", "any"]]
        calls = [("heir", "write", 0, 1, 1, 2, "ok", 5), ("heir", "read", 0, 1, 3, 4, "ok", [5]), *calls]
        with tempfile.TemporaryDirectory() as history, contextlib.redirect_stdout(io.StringIO()):
            for file, lines in ("marks", marks), ("calls-0", [["v", *call] for call in calls]):
                Path(history, file).write_text("".join(json.dumps(line) + "\n" for line in lines))
            return {kind for kind, _ in check.violations(history)}

    busy = ("heir", "write", 1, 1, 11, 12, "ok", 6), ("heir", "read", 1, 1, 13, 14, "ok", [6])
    assert not found("steady", *busy) and not found("heir", *busy)
    assert found("steady", busy[0]) == found("heir", busy[0]) == {"progress"}
    assert found("steady", *busy, ("heir", "write", 2, 1, 9, 21, "ok", 7)) == {"progress"}
    assert found("no-writes", *busy) == {"quorum"}
    assert not found("handover", ("deposed", "write", 2, 1, 11, 12, "error 5", 7))
    assert found("handover", ("heir", "write", 2, 1, 11, 12, "error 5", 7)) == {"error"}
    half = ("heir", "write", 2, 2, 11, 14, "ok", 7), ("heir", "read", 2, 2, 12, 13, "ok", [7, 0])
    assert found("any", *half) == {"torn"}
    assert not found("any", *half, ("heir", "write", 3, 1, 11, 14, "ok", 0))

    # A dead write may surface over what a reader has read, but not over what the heir has.
    dead = "old", "write", 2, 1, -2, -1, "lost", 7
    surfaces = lambda gateway: [(gateway, "read", 2, 1, 11, 12, "ok", [0]), (gateway, "read", 2, 1, 13, 14, "ok", [7])]
    assert not found("any", dead, *surfaces("reader"))
    assert found("any", dead, *surfaces("heir")) == {"order"}
    assert found("any", dead, *surfaces("reader"), ("heir", "read", 2, 1, 15, 16, "ok", [0])) == {"order"}
    overwrite, read = ("heir", "write", 2, 1, 11, 12, "ok", 8), lambda value: ("heir", "read", 2, 1, 13, 14, "ok", [value])
    assert not found("any", dead, overwrite, read(8))
    assert found("any", dead, overwrite, read(7)) == {"order"}

    # Concurrent writes of one block may take either order, but not both.
    rivals = ("heir", "write", 2, 2, 11, 12, "ok", 7), ("heir", "write", 2, 2, 11, 12, "ok", 8)
    assert not found("any", *rivals, ("heir", "read", 2, 2, 13, 14, "ok", [7, 7]))
    assert found("any", *rivals, ("heir", "read", 2, 2, 13, 14, "ok", [7, 8])) == {"torn"}
    assert found("handover", ("reader", "read", 2, 1, 11, 12, "error 5", [])) == {"error"}

    assert found("patient", ("heir", "write", 2, 1, 11, 12, "error 5", 7), access="shared") == {"error"}
    print("each rule for phases can fail")


def main():
    compare_with_brute_force()
    judge_written_histories()
    for fault, expected in FAULTS.items():
        with tempfile.TemporaryDirectory() as history:
            asyncio.run(record_on(fault, history))
            with contextlib.redirect_stdout(io.StringIO()):
                found = {kind for kind, _ in check.violations(history)}
        print(f"{fault:32} {', '.join(sorted(found)) or 'clean'}")
        assert expected in found if expected else not found


if __name__ == "__main__":
    main()
