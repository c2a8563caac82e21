"""Stories in which guests hang up and return, and in which hosts leave writes unfinished at other tenants' cost."""

import asyncio
import itertools
import random
import socket
import sys
import threading
import time
from contextlib import ExitStack, suppress
from pathlib import Path
from signal import SIGTERM

import faults
import record
from cluster import Broken
from guest import READ, WRITE, Guest, Link
from rig import MIB, PATIENCE_SECONDS, gateway_of
from stories import HEAVY, LIES, other_gateway

sys.path.append(str(Path(__file__).resolve().parent.parent / "reproducers"))
import tunnel

SO_MAX_PACING_RATE = 47


def successors(c, before_last_write, pause):
    """Again and again a client sends a write and hangs up. Only then does its successor connect, and write that block."""
    c.create("plain", size=4 * MIB)
    c.create("idle", size=MIB)
    plain, idle = c.attached

    async def calls(log):
        client, idlers, deadline = Guest(log, plain), [], time.monotonic() + c.seconds / 4
        for number in itertools.count():
            # Other guests come and go, so that the two connections get various workers.
            idlers.append(await Link.open(idle.uri))
            if len(idlers) > 3:
                idlers.pop(0).close()

            block, old = number % 1024, await client.connect()
            await before_last_write(client, old, block)
            last_write = asyncio.create_task(client.call(old, WRITE, block, 1))
            await asyncio.sleep(0)
            old.close()
            await last_write

            new = await client.connect()
            await asyncio.wait_for(client.call(new, WRITE, block, 1), PATIENCE_SECONDS)
            await asyncio.sleep(pause)
            await asyncio.wait_for(client.call(new, READ, block, 1), PATIENCE_SECONDS)
            new.close()
            if time.monotonic() > deadline:
                return number + 1

    with record.open_log(c.history) as log:
        c.say(asyncio.run(calls(log)), "clients have hung up")
    c.must_end("P45", "the last client has gone")
    return "P45"


def start_busy_neighbour(c):
    """It makes the turns of one of the gateway's workers long."""
    c.do("volume", "create", "busy", "--size", 16 * MIB, "--code", c.code)
    uri = c.do("volume", "attach", "busy", "--node", "g0")
    flags = "--threads 1 --no-read-back --passes 0 --pattern randwrite --depth 256 --duration 100000"
    c.commands["generator"] = ["stonework-lab", "nbd-load", uri, *flags.split()]
    c.start("generator")


def listen_on_tcp(c, settings=""):
    with c.dead("g0"):
        c.edit(c.config("g0"), "^socket_dir.*", f'listen = "{c.address()}"\n{settings}')


def reconnects(c):
    c.set_up(c.n, gateways=1)
    start_busy_neighbour(c)

    async def nothing(*_):
        pass

    also = successors(c, nothing, 0.02)
    c.verdict("P22", c.processes["generator"].poll() is None, "the neighbour has had no error and no wrong answer")
    c.end(SIGTERM, "generator")
    return also


def reconnects_over_tcp(c):
    """The old client's last packet takes 200 ms, as it would if it were lost once. The kernel's pacing holds it."""
    c.set_up(c.n, gateways=1)
    listen_on_tcp(c, "behind_proxy = false")

    async def slow_down(client, link, block):
        for _ in range(20):
            await client.call(link, READ, block, 1)
        link.writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, 20_000)
        await client.call(link, WRITE, block, 1)

    return successors(c, slow_down, 0.5)


def resend(c, before_hanging_up, pause, is_other_open=True, proxy=None):
    """Again and again a client gives up a connection with a write in flight, and sends a write to that block on another.

    A gateway may end any connection, so the client then dials again. With a `proxy`, the first connection goes through that.
    """
    c.create("plain", size=4 * MIB)
    plain = c.holder("plain")

    async def calls(log):
        client, deadline, other = Guest(log, plain), time.monotonic() + c.seconds / 4, None
        first_path = Guest(log, plain._replace(uri=proxy.stand_before(plain.uri))) if proxy else client

        async def on_the_other(*call):
            nonlocal other
            while await client.call(other := other or await client.connect(), *call) == "lost":
                other = None

        for number in itertools.count():
            block, old = number % 512, await first_path.connect()
            # Each connection is in use, and has written since the other came.
            for _ in range(10):
                if is_other_open:
                    await asyncio.wait_for(on_the_other(WRITE, 513, 1), PATIENCE_SECONDS)
                await asyncio.wait_for(client.call(old, WRITE, 512, 1), PATIENCE_SECONDS)

            last_writes = await before_hanging_up(client, old, block)
            old.close()
            await asyncio.gather(*last_writes)
            await asyncio.wait_for(on_the_other(WRITE, block, 1), PATIENCE_SECONDS)
            await asyncio.sleep(pause)
            await asyncio.wait_for(on_the_other(READ, block, 1), PATIENCE_SECONDS)
            other = other.close()
            if time.monotonic() > deadline:
                return number + 1

    with record.open_log(c.history) as log:
        c.say(asyncio.run(calls(log)), "connections were given up")
    c.must_end("P45", "the last client has gone")
    return "P45"


async def send(client, link, calls, seconds=0):
    """Returns the task that waits for the answers."""
    task = asyncio.create_task(client.calls(link, calls))
    await asyncio.sleep(seconds)
    return task


def resends(c):
    """On a Unix socket, the last write is behind others that a rate limit holds back: in the gateway's queue, or still unread."""
    c.set_up(c.n, gateways=1)
    start_busy_neighbour(c)
    counts = itertools.cycle([1030, 300, 0, 3, 40, 0, 3, 40])

    async def behind_others(client, link, block):
        c.do("volume", "limit", "plain", "--iops", 400)
        others = [(WRITE, 600, 1)] * next(counts)
        return [await send(client, link, [*others, (WRITE, block, 1)], 0.3 if others[100:] else random.choice([0, 0.001, 0.02]))]

    also = resend(c, behind_others, 1)
    c.end(SIGTERM, "generator")
    return also


def resends_with_late_fin(c):
    """Over TCP, the last write takes 2 s, and the end of the stream is far behind it. The kernel's pacing holds both."""
    c.set_up(c.n, gateways=1)
    listen_on_tcp(c, "behind_proxy = false")

    async def slowly(client, link, block):
        with suppress(OSError):
            link.writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, 2000)
        await client.call(link, WRITE, 512, 1)
        return [await send(client, link, [(WRITE, block, 1)], 0.1), await send(client, link, [(WRITE, 600, 25)], 0.01)]

    return resend(c, slowly, 6)


class SlowProxy:
    """Passes TCP on. After `hold`, what the newest client sends is a second late, and its hang-up a second later still."""

    def __init__(self, address):
        self.address = address
        threading.Thread(target=self.accept, args=[socket.create_server(self.split(address))], daemon=True).start()

    @staticmethod
    def split(address):
        return address.split(":")[0], int(address.split(":")[1])

    def stand_before(self, uri):
        self.gateway = uri.split("/")[2]
        return uri.replace(self.gateway, self.address)

    def hold(self):
        self.is_held.set()

    def accept(self, listener):
        while True:
            client, self.is_held = listener.accept()[0], threading.Event()
            threading.Thread(target=self.requests, args=[client, self.is_held], daemon=True).start()

    def requests(self, client, is_held):
        with suppress(OSError), client, socket.create_connection(self.split(self.gateway)) as gateway:
            threading.Thread(target=self.replies, args=[gateway, client], daemon=True).start()
            while data := client.recv(1 << 16):
                time.sleep(is_held.is_set())
                gateway.sendall(data)
            time.sleep(is_held.is_set())
            gateway.shutdown(socket.SHUT_RDWR)

    def replies(self, gateway, client):
        with suppress(OSError):
            while data := gateway.recv(1 << 16):
                with suppress(OSError):
                    client.sendall(data)
            client.shutdown(socket.SHUT_WR)


def reconnects_behind_proxy(c, gateway_settings=""):
    c.set_up(c.n, gateways=1)
    listen_on_tcp(c, gateway_settings + tunnel.required_tls(str(c.directory)))
    proxy, give = SlowProxy(c.address()), c.give

    def give_tunnelled(*words):
        """The recorded client has no TLS, so all its connections go through a tunnel that has."""
        given = give(*words)
        c.attached[-1] = given._replace(uri=tunnel.Tunnel(given.uri).uri)
        return c.attached[-1]

    c.give = give_tunnelled

    async def held_up(client, link, block):
        proxy.hold()
        return [await send(client, link, [(WRITE, block, 1)], 0.05)]

    return resend(c, held_up, 2.5, is_other_open=False, proxy=proxy)


def reconnects_behind_declared_proxy(c):
    return reconnects_behind_proxy(c, "behind_proxy = true\n")


def standbys(c, are_appends_late=False):
    """A standby reads while its holder is killed under load, and beside f liars. It reads everything, takes over, and reads again."""
    c.is_relayed = True
    c.set_up(c.n)
    c.create("plain", size=2 * MIB)
    liars = c.servers[: c.f]
    c.faulty |= set(liars)
    for name in liars:
        faults.lie(c, name, "honest")

    has_stalled = False
    for _ in c.rounds(0.75):
        old, lie = c.holder("plain"), random.choice(["honest", random.choice(LIES)])
        gateway, standby = gateway_of(old), c.give("plain", other_gateway(c, "plain"), "standby")
        with c.lying(liars, lie), ExitStack() as delay:
            loads = c.load([standby], depth=2), c.load([old], **{**HEAVY, "depth": 8}, reconnects=False)
            time.sleep(random.uniform(0.3, 1))
            if are_appends_late:
                # The answers are held back until every write waits for one, and the Appends that follow outlive their sender.
                with c.cut(c.servers, [gateway], both_ways=False):
                    time.sleep(0.3)
                    delay.enter_context(c.cut([gateway], random.sample(c.servers, c.n - random.randint(0, c.f)), both_ways=False))
                time.sleep(0.3)
            c.crash(gateway)

            claim = f"the holder is killed under load, beside `{lie}`"
            # One stall is enough for the verdict. After it, the rounds go on for the sake of the record.
            if has_stalled:
                c.hung(c.pieces([standby]), patience=1)
            else:
                has_stalled = c.must_end("P41 P42", f"{claim}; the standby reads", c.pieces([standby]))
            delay.close()
            time.sleep(random.choice([0.1, 1]))
            c.verdict("P41", not c.hand_over("plain", standby), f"{claim}; the standby's first write ends")
            hung = c.must_end("P41", f"{claim}; the new holder reads and writes")
            c.verdict("P42", c.unload(*loads), "the standby's load has only paused")
        c.start(gateway)
        c.heal()
        if hung:
            break
    return "P39 P40 P41"


def standbys_with_late_appends(c):
    return standbys(c, are_appends_late=True)


def steward_fences(c):
    """A gateway is paused amid writes that have reached only some servers, until the steward has fenced it. It then goes on."""
    c.set_up(c.n, gateways=1)
    with c.dead("manager"):
        c.edit(c.config("manager"), "^", "holder_grace_seconds = 1\n")
    c.heal()
    shapes = [{"most": 4}, {"most": 4, "connections": 2}, {"most": 256, "connections": 2, "hangs_up": 5}]
    for number in range(len(shapes)):
        c.create(f"plain{number}")
        c.create(f"sectors{number}", unit=1024, size=4 * MIB)
    loads = [c.load(c.attached[2 * number : 2 * number + 2], depth=2, pause=0.002, **shape) for number, shape in enumerate(shapes)]

    for _ in c.rounds(0.75):
        time.sleep(1.5)
        with c.paused(*random.sample(c.servers, 2 * c.f)):
            time.sleep(random.choice([0, 0.003, 0.02]))
            c.pause("g0")
        time.sleep(10)
        c.resume("g0")
    if not (fences := c.depositions()):
        raise Broken("the steward has fenced nobody")
    c.verdict("P22", c.unload(*loads), f"after {fences} fences by the steward, the load's calls end")
    c.must_end("P22", "and every block reads")
    return "P45 P46 P47 P48"


def detaches(c):
    """A guest writes without a pause while its volume is detached. Every other time the news is a second late."""
    c.is_relayed = True
    c.set_up(c.n, gateways=1)
    c.create("plain", size=MIB)

    for number in c.rounds(0.25):
        holder = c.holder("plain")
        load = c.load([holder], mix="overwrites", pause=0.002, most=4, reconnects=False)
        time.sleep(0.3)
        with ExitStack() as delay:
            delay.enter_context(c.cut(["manager"], [*c.servers, "g0"] * (number % 2), both_ways=False))
            (timer := threading.Timer(number % 2, delay.close)).start()
            c.detach(holder)
            record.mark(c.history, "heir", "plain", "nobody")
            timer.join()
        c.unload(load)
        record.mark(c.history, "heir", "plain", c.give("plain", "g0", "exclusive").who)
        c.must_end("P42", "the volume is attached again", c.pieces(c.attached))
    return "P39 P40 P44"


def hoarders(c):
    """Many hosts reach only f+1 servers, and leave writes there that they can never commit. Each stays within its quota.

    Their volumes would fill the disks, and the servers have less memory for requests than the hosts send them.
    """
    c.is_relayed = True
    limits = f"capacity_bytes = {400 * MIB}\n[limits]\nwaiting_write_bytes = {16 * MIB}\ntotal_bytes = {64 * MIB}\n"
    c.set_up(c.n, gateways=26, store=lambda _: f"cache_bytes = {16 * MIB}\n{limits}")
    c.create("plain")
    hosts, uris = c.gateways[1:], []
    for name in hosts:
        c.do("volume", "create", f"of-{name}", "--size", 64 * MIB, "--code", c.code)
        uris.append(c.do("volume", "attach", f"of-{name}", "--node", name))
    c.heal()

    async def write(uri, count, size, seconds):
        link = await Link.open(uri)
        answers = link.send([(WRITE, 2 * index * size, size, b"h" * size) for index in range(count)])
        await asyncio.wait_for(link.writer.drain(), PATIENCE_SECONDS)
        await asyncio.wait(answers, timeout=seconds)
        link.close()
        await asyncio.gather(*answers, return_exceptions=True)

    for uri in uris:
        asyncio.run(write(uri, 1, 4096, PATIENCE_SECONDS))
    c.faulty |= set(hosts)
    load = c.load(depth=2, pause=0.05, most=16)
    with c.cut(hosts, c.servers[c.f + 1 :]):
        # Large writes leave segments, and small ones leave entries in the logs.
        for uri, size in zip(uris, itertools.cycle([MIB, MIB, MIB, MIB // 8])):
            with suppress(asyncio.TimeoutError):
                asyncio.run(write(uri, 26, size, 1))
        c.say(f"s0 holds {c.metric('s0', 'server_used_bytes') / MIB:.0f} MiB")
        claim = f"{len(hosts)} other hosts hoard at f+1 servers"
        if not c.must_end("P10", claim):
            c.must_end("P10", f"{claim}; large writes", c.pieces(c.attached, WRITE, end=0.25))
    c.must_end("P22", "the hosts reach all servers again")
    c.verdict("P22", c.unload(load), "the load's calls end")

    (c.directory / "keys").mkdir()
    c.faulty.add("liar-hoard")
    load = c.load(depth=2, pause=0.05)
    lie = c.run("stonework-lab", "lie-client", "--admin", c.admin, "--keys", "keys", "--code", c.code, "hoard")
    c.verdict("P10", not lie.returncode, f"a lying client that never commits does no harm {lie.stderr[-300:]}")
    c.verdict("P10", c.unload(load), "and the calls beside it end")


def hoarders_on_full_disks(c):
    """On full disks, one host with eight volumes reaches only f+1 servers, and leaves overwrites there that it cannot commit."""
    c.is_relayed = True
    c.set_up(c.n, gateway_settings="wait_for_room_seconds = 1\n", store=lambda _: f"cache_bytes = {MIB}\ncapacity_bytes = {64 * MIB}\n")
    c.create("written", fill=1)
    for number in range(8):
        c.create(f"hoard{number}", size=16 * MIB, fill=1, writers=["g1"])
    c.create("hog", size=256 * MIB, fill=0)
    record.mark(c.history, "new-from", "hog", 0)
    written, *hoards, hog = c.attached
    pieces = c.pieces([hog], WRITE)
    next(first for first in range(0, len(pieces), 16) if c.hung(pieces[first : first + 16]))

    c.faulty.add("g1")
    for each in hoards:
        record.mark(c.history, "ending", each.who)
    with c.cut(["g1"], c.servers[c.f + 1 :]):
        c.hung(c.pieces(hoards, WRITE), patience=3, width=64)
        time.sleep(8)
        hoard = c.metric("s0", "server_used_bytes") - c.metric(c.servers[-1], "server_used_bytes")
        claim = f"on full disks, another host hoards {hoard / MIB:.1f} MiB at f+1 servers"
        c.must_end("P10 P35", claim, c.pieces([written]) + c.some_writes([written], share=1))
        c.must_end("P10 P35", f"{claim}; large overwrites", c.pieces([written], WRITE, end=0.25))
    c.must_end("P22 P36", "the host reaches all servers again", c.pieces([written, *hoards]) + c.some_writes([written], share=1))
