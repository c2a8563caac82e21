"""Stories in which guests hang up and return, and in which hosts leave writes unfinished at other tenants' cost."""

import asyncio
import itertools
import socket
import threading
import time
from contextlib import ExitStack, suppress
from signal import SIGTERM

import record
from guest import READ, WRITE, Guest, Link
from rig import MIB, PATIENCE_SECONDS

SO_MAX_PACING_RATE = 47
# What a server charges for a pending version of a block of 4 KiB, at 4+2.
BYTES_PER_VERSION = 1024 + 384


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


def reconnects(c):
    """A busy neighbour makes the turns of one of the gateway's workers long."""
    c.set_up(c.n, gateways=1)
    c.do("volume", "create", "busy", "--size", 16 * MIB, "--code", c.code)
    uri = c.do("volume", "attach", "busy", "--node", "g0")
    flags = "--threads 1 --no-read-back --passes 0 --pattern randwrite --depth 256 --duration 100000"
    c.commands["generator"] = ["stonework-lab", "nbd-load", uri, *flags.split()]
    c.start("generator")

    async def nothing(*_):
        pass

    also = successors(c, nothing, 0.02)
    c.verdict("P22", c.processes["generator"].poll() is None, "the neighbour has had no error and no wrong answer")
    c.end(SIGTERM, "generator")
    return also


def reconnects_over_tcp(c):
    """The old client's last packet takes 200 ms, as it would if it were lost once. The kernel's pacing holds it."""
    c.set_up(c.n, gateways=1)
    with c.dead("g0"):
        c.edit(c.config("g0"), "^socket_dir.*", f'listen = "{c.address()}"')

    async def slow_down(client, link, block):
        for _ in range(20):
            await client.call(link, READ, block, 1)
        link.writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, 20_000)
        await client.call(link, WRITE, block, 1)

    return successors(c, slow_down, 0.5)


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

    The servers' budgets are a sixteenth of the default ones, so that the story needs little disk.
    """
    c.is_relayed = True
    limits = f"[protocol]\nquota_bytes = {16 * MIB}\ntotal_pending_bytes = {64 * MIB}\n"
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
        # A host may take only a share of what is left, so the later ones fill the gaps with smaller writes.
        for uri in uris:
            blocks_left = 64 * MIB // BYTES_PER_VERSION - int(c.metric("s0", "server_versions"))
            with suppress(asyncio.TimeoutError):
                asyncio.run(write(uri, 26, 4096 * min(max(blocks_left // 40, 1), 256), 1))
        c.say("s0 has room for about", blocks_left, "more versions")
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
