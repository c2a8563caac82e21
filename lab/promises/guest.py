#!/usr/bin/env python3
"""A recording NBD client that opens real attachments, on their Unix sockets or over TCP. THIS OVERWRITES THE VOLUMES.

Unlike lab/audit/record.py it also sends trims, block status and batches of neighbouring writes, hangs up with writes in
flight, and notes which connection carried each call. As a program it is a load: guest.py SETTINGS-AS-JSON.
"""

import asyncio
import itertools
import json
import random
import signal
import struct
import sys
import time
from pathlib import Path
from typing import NamedTuple
from urllib.parse import parse_qs, urlparse

sys.path.insert(1, str(Path(__file__).resolve().parent.parent / "audit"))
import one_guest
import record
from nbd import READ, REQUEST, REQUEST_MAGIC, TRIM, WRITE, WRITE_ZEROES, Lost, Refused, dial_as_new_guest

FLUSH, STATUS = 3, 7
OPT_GO, OPT_STRUCTURED_REPLY, OPT_SET_META_CONTEXT = 7, 8, 10
STATE_ZERO, SIMPLE_MAGIC = 2, 0x67446698
HOT_SPOTS = 8

# The shares of reads, writes, batches of neighbouring writes, trims, writes of zeros and block status.
COMMANDS = READ, WRITE, "batch", TRIM, WRITE_ZEROES, STATUS
MIXES = {
    "all": [36, 36, 8, 5, 5, 10],
    "overwrites": [50, 50, 0, 0, 0, 0],
    "writes": [5, 95, 0, 0, 0, 0],
    "reads": [9, 0, 0, 0, 0, 1],
}


class Attachment(NamedTuple):
    volume: str
    who: str  # the gateway's name and a number, which no other attachment has
    uri: str
    unit: int
    role: str  # exclusive, shared, read-only or standby


class Link:
    """One connection, with structured replies and `base:allocation`. No request times out."""

    @classmethod
    async def open(cls, uri, is_sharer=False, dial=None):
        self, address = cls(), urlparse(uri)
        self.opened, self.cookies, self.waiting = time.monotonic(), itertools.count(), {}
        try:
            if address.port:
                self.reader, self.writer = await asyncio.open_connection(address.hostname, address.port)
            else:
                dial = dial or (dial_as_new_guest if is_sharer else one_guest.dial)
                self.reader, self.writer = await dial(parse_qs(address.query)["socket"][0])
        except OSError as error:
            raise Lost from error

        text = lambda data: struct.pack(">I", len(data)) + data
        name = text(address.path[1:].encode() + b"-guest" * is_sharer)
        try:
            await self.reader.readexactly(18)
            self.writer.write(struct.pack(">I", 3))
            await self.option(OPT_STRUCTURED_REPLY, b"")
            await self.option(OPT_SET_META_CONTEXT, name + struct.pack(">I", 1) + text(b"base:allocation"))
            infos = await self.option(OPT_GO, name + bytes(2))
        except (OSError, EOFError, Lost, asyncio.CancelledError) as error:
            self.writer.transport.abort()
            raise error if isinstance(error, asyncio.CancelledError) else Lost()
        self.size = next(struct.unpack(">Q", info[2:10])[0] for info in infos if info[:2] == bytes(2))
        self.receiver = asyncio.create_task(self.receive())
        return self

    async def option(self, option, data):
        self.writer.write(struct.pack(">8sII", b"IHAVEOPT", option, len(data)) + data)
        replies = []
        while True:
            _, _, kind, length = struct.unpack(">QIII", await self.reader.readexactly(20))
            replies.append(await self.reader.readexactly(length))
            if kind >> 31:
                raise Lost
            if kind == 1:
                return replies[:-1]

    def send(self, requests):
        """Sends all the requests in one piece, and returns a future for each."""
        answers, frames = [], []
        for command, offset, length, data in requests:
            cookie, answer = next(self.cookies), asyncio.get_running_loop().create_future()
            self.waiting[cookie] = answer
            answers.append(answer)
            frames += REQUEST.pack(REQUEST_MAGIC, 0, command, cookie, offset, length), data
        self.fail() if self.receiver.done() or self.writer.is_closing() else self.writer.write(b"".join(frames))
        return answers

    async def receive(self):
        try:
            while True:
                magic, word, cookie = struct.unpack(">IIQ", await self.reader.readexactly(16))
                error, data = word, b""
                if magic != SIMPLE_MAGIC:
                    assert word >> 16 & 1, "a reply in several chunks"
                    data = await self.reader.readexactly(*struct.unpack(">I", await self.reader.readexactly(4)))
                    error = struct.unpack_from(">I", data)[0] if word & 0x8000 else 0
                if (answer := self.waiting.pop(cookie, None)) and not answer.done():
                    answer.set_exception(Refused(error)) if error else answer.set_result(data)
        except (OSError, EOFError):
            self.close()

    def fail(self):
        for answer in self.waiting.values():
            if not answer.done():
                answer.set_exception(Lost())
        self.waiting.clear()

    def close(self):
        self.writer.transport.abort()
        self.fail()


class ResendingLink:
    """A sharer's connection that is dialled anew when it is lost, and sends its unanswered requests again, as QEMU does.

    SIGUSR1 has it hang up with replies unread, and stay away for a while. So a process may have only one.
    """

    def __init__(self, uri, dial):
        self.uri, self.dial, self.opened = uri, dial, time.monotonic()
        self.link, self.dialling = None, asyncio.Lock()
        asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, lambda: asyncio.create_task(self.hang_up()))

    async def hang_up(self):
        self.link.writer.transport.pause_reading()
        await asyncio.sleep(0.2)
        async with self.dialling:
            self.link.close()
            await asyncio.sleep(0.5)

    async def connected(self):
        async with self.dialling:
            while not self.link or self.link.writer.is_closing():
                try:
                    self.link = await Link.open(self.uri, True, self.dial)
                except Lost:
                    await asyncio.sleep(0.1)
            self.size = self.link.size
            return self.link

    def send(self, requests):
        return [asyncio.create_task(self.until_answered(request)) for request in requests]

    async def until_answered(self, request):
        while True:
            try:
                return await (await self.connected()).send([request])[0]
            except Lost:
                await asyncio.sleep(0.01)

    def close(self):
        self.link.close()


class Guest:
    """Uses one attachment, and logs each call as a `judge.Call`."""

    last_answer = 0

    def __init__(self, log, attachment, resends=None):
        self.log, self.attachment, self.unit, self.resends = log, attachment, attachment.unit, resends
        # A snapshot `v@s` and a clone `v.c` hold bytes that were written to `v`.
        self.family = attachment.volume.split("@")[0].split(".")[0]

    async def connect(self):
        if self.resends:
            dials = {"as the same guest": asyncio.open_unix_connection, "as a new guest": dial_as_new_guest}
            await (link := ResendingLink(self.attachment.uri, dials[self.resends])).connected()
            return link
        while True:
            try:
                return await Link.open(self.attachment.uri, self.attachment.role == "shared")
            except Lost:
                await asyncio.sleep(0.1)

    async def calls(self, link, calls):
        """Makes the calls (command, first unit, count of units) together, and returns their outcomes."""
        ids = [next(record.write_ids) if command == WRITE else 0 for command, *_ in calls]
        requests = [
            (command, first * self.unit, count * self.unit, self.payload(first, count, value))
            for (command, first, count), value in zip(calls, ids)
        ]
        start = time.monotonic()
        answers = link.send(requests)
        return await asyncio.gather(*(self.note(link, start, *each) for each in zip(calls, ids, answers)))

    async def call(self, link, *call):
        return (await self.calls(link, [call]))[0]

    def payload(self, first, count, value):
        units = range(first, first + count) if value else []
        return b"".join(record.contents(self.family, self.unit, index, value) for index in units)

    async def note(self, link, start, call, value, answer):
        (command, first, count), outcome, data = call, "open", b""
        try:
            data, outcome = await answer, "ok"
        except Lost:
            outcome = "lost"
        except Refused as error:
            outcome = f"error {error}"
        finally:
            end, kind = time.monotonic(), {READ: "read", STATUS: "status"}.get(command, "write")
            if command == READ:
                value = record.identify(self.family, self.unit, first, data[8:])
                if outcome == "ok" and len(data) != 8 + count * self.unit:
                    value = [record.JUNK] * count
            elif command == STATUS:
                # A range that is called zeros counts as a read of zeros. Any other says nothing.
                extents = struct.iter_unpack(">II", data[4:])
                value = [0 if flags & STATE_ZERO else None for size, flags in extents for _ in range(size // self.unit)]
            # A lost connection is no answer, or a call that is cut off again and again would never count as stalled.
            if outcome not in ("open", "lost"):
                Guest.last_answer = end
            line = [*self.attachment[:2], link.opened, kind, first, count, start, end, outcome, value]
            print(json.dumps(line), file=self.log)
        return outcome

    def draw(self, units, mix, most):
        count = min(random.choices([1, 2, 4, 17, 96, most], [55, 20, 15, 7, 2.7, 0.3])[0], most, units)
        hot = units // HOT_SPOTS * random.randrange(HOT_SPOTS) + random.randint(-6, 6)
        first = random.choice([hot, random.randrange(units)])
        command = random.choices(COMMANDS, MIXES["reads" if self.attachment.role in ("read-only", "standby") else mix])[0]
        if command != "batch":
            return [(command, min(max(first, 0), units - count), count)]

        counts = random.choices([1, 2, 3, 8], k=random.randint(2, 8))
        firsts = itertools.accumulate(counts, initial=min(max(first, 0), units - sum(counts)))
        return [(WRITE, *each) for each in zip(firsts, counts)]

    async def load(self, stop, mix="all", depth=4, pause=0.01, share=0.75, most=256, reconnects=True, hangs_up=0):
        """Uses the first `share` of the volume. With `hangs_up`, it drops its connection about every so many seconds."""

        async def keep_calling(link):
            while not stop.is_set():
                if "lost" in await self.calls(link, self.draw(int(link.size // self.unit * share), mix, most)):
                    return
                if pause:
                    await asyncio.sleep(random.expovariate(1 / pause))

        while not stop.is_set():
            connecting, stopping = asyncio.create_task(self.connect()), asyncio.create_task(stop.wait())
            await asyncio.wait([connecting, stopping], return_when=asyncio.FIRST_COMPLETED)
            stopping.cancel()
            if not connecting.done():
                return connecting.cancel()
            link = connecting.result()
            if hangs_up:
                asyncio.get_running_loop().call_later(random.expovariate(1 / hangs_up), link.close)
            await asyncio.gather(*(keep_calling(link) for _ in range(depth)))
            link.close()
            if not reconnects:
                return


async def wait_while_answered(tasks, patience):
    """Waits until the tasks have ended, or nothing at all has been answered for `patience` seconds."""
    Guest.last_answer = time.monotonic()
    while (pending := [task for task in tasks if not task.done()]) and time.monotonic() < Guest.last_answer + patience:
        await asyncio.wait(pending, timeout=0.5)
    return not pending


async def run(history, attachments, patience, connections=1, resends=None, **settings):
    stop = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stop.set)
    with record.open_log(history) as log:
        guests = [Guest(log, Attachment(*attachment), resends) for attachment in attachments * connections]
        tasks = [asyncio.create_task(guest.load(stop, **settings)) for guest in guests]
        print("running", flush=True)
        await stop.wait()
        # A story may tell a load to stop twice. The second signal would kill one that is just exiting, and has no handler any more.
        signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGTERM})
        has_ended = await wait_while_answered(tasks, patience)
        for task in tasks:
            task.result() if task.done() else task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
    return has_ended


if __name__ == "__main__":
    sys.exit(0 if asyncio.run(run(**json.loads(sys.argv[1]))) else 3)
