"""Stories in which servers and gateways fail and lie."""

import asyncio
import itertools
import json
import os
import random
import shutil
import socket
import ssl
import time
from contextlib import suppress
from signal import SIGCONT, SIGSTOP

import nbd

SERVER_LIES = "silent stutter corrupt stale zeros forget invent equivocate bad-tags garbage random".split()
CLIENT_LIES = """mixed-blocks wrong-fingerprints junk-hashes partial-commit never-commit only-announce forged-tags replayed-tags
    largest-stamp flood never-read read-only deposed other-volume no-grant""".split()


def crashes(c):
    some = random.sample(c.servers, c.f)
    with c.phase("f servers killed", "steady"):
        c.kill(*some)
        c.expect_soon(lambda: c.health() == "degraded", "health is degraded with a server down")
        c.expect(c.attempt("status", "--wait-ok", 8).returncode, "--wait-ok fails with a server down")
        c.start(*some)
        c.heal()
    with c.phase("f servers paused", "steady"):
        c.signal(SIGSTOP, *some)
        c.expect(c.attempt("status", "--wait-ok", 8).returncode, "--wait-ok fails with a server paused")
        c.expect_soon(lambda: c.health() == "degraded", "health is degraded with a server paused")
        c.signal(SIGCONT, *some)
        c.heal()
    with c.phase("manager killed", "steady", 5):
        c.kill("manager")
    with c.phase("manager back", "steady"):
        c.start("manager")
        c.heal()
    with c.phase("all killed, five times", "patient"):
        nodes = [*c.servers, "g0", "g1", "manager"]
        for _ in range(5):
            c.kill(*nodes)
            c.start(*nodes)
            time.sleep(random.uniform(0.2, 4))
        c.settle()


def no_quorum(c):
    with c.phase("down to m servers", "patient", 0):
        c.kill(*c.servers[c.m :])
    with c.phase("m servers", "no-writes"):
        c.expect_soon(lambda: c.health() == "unavailable", "health is unavailable without a quorum")
        c.kill(c.servers[c.m - 1])
    with c.phase("m-1 servers", "no-writes"):
        c.expect(not c.qemu_io("g0", "shared", "read 0 1M", seconds=3), "a new reader gets nothing")
        # It has fewer than m others to catch up from, so it must not make a quorum.
        c.start(c.servers[c.m - 1])
        for extent in range(6):
            c.expect(
                not c.qemu_io("g0", "shared", f"read {4 * extent}M 1M", seconds=1),
                "nor when a restarted server makes them m",
            )
    with c.phase("quorum back", "patient"):
        c.start(*c.servers[c.m :])
        c.settle()


def old_and_empty_disks(c):
    turns = [c.servers[i : i + c.f] for i in range(0, len(c.servers), c.f)]
    with c.phase("each disk emptied", "steady"):
        for names in turns:
            c.kill(*names)
            for name in names:
                shutil.rmtree(c.disk(name))
            c.start(*names)
            c.heal()
    with c.phase("each disk copied", "steady", 5):
        for names in turns:
            c.kill(*names)
            for name in names:
                shutil.copytree(c.disk(name), c.directory / name / "old")
            c.start(*names)
            c.heal()
    with c.phase("each disk rolled back", "steady"):
        for names in turns:
            c.kill(*names)
            for name in names:
                shutil.rmtree(c.disk(name))
                (c.directory / name / "old").rename(c.disk(name))
            c.start(*names)
            c.heal()


def all_disks_rolled_back(c):
    """No system survives this, so the check must fail."""
    with c.phase("every disk rolled back at once", "any"):
        c.kill(*c.servers, "manager")
        for name in *c.servers, "manager":
            c.run("cp", "-a", c.disk(name), c.directory / name / "old", check=True)
        c.start(*c.servers, "manager")
        c.settle()
        c.stop("load")
        c.roll_back_everything()
        c.heal()


def flip_bits(directory, flips):
    for path in list(directory.iterdir()):
        with suppress(FileNotFoundError), open(path, "r+b", buffering=0) as file:
            for _ in range(flips if (size := file.seek(0, 2)) else 0):
                file.seek(at := random.randrange(size))
                if byte := file.read(1):
                    file.seek(at)
                    file.write(bytes([byte[0] ^ 1 << random.randrange(8)]))
            # Most slots are only allocated, so as many flips again are aimed at those that have been written.
            places = (random.randrange(size) for _ in range(200 * flips if size and path.name.startswith("slots") else 0))
            for at in itertools.islice((at for at in places if os.pread(file.fileno(), 1, at).strip(b"\0")), flips):
                os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 1 << random.randrange(8)]), at)


def rot(c):
    with c.phase("rot under a running server", "steady"):
        # This resets the count.
        c.do("scrub")
        flip_bits(c.disk("s1"), 30)
        c.expect(c.ask("scrub")["damaged"] > 0, "a scrub finds the rot")
        c.heal()
        c.expect(c.ask("scrub")["damaged"] == 0, "a second scrub finds none")
    with c.phase("rot in stopped servers", "steady"):
        for name, flips in zip(c.servers, [1, 1, 3, 10, 100, 1000]):
            c.kill(name)
            flip_bits(c.disk(name), flips)
            c.start(name)
            c.heal()
            c.do("scrub")
            c.heal()


def full_disks(c):
    with c.phase("disks fill up", "any"):
        for name in c.servers:
            c.stop(name)
            c.set_capacity(name, 160 << 20)
            c.start(name)
        c.do("volume", "create", "hog", "--size", "2G", "--code", c.code)
        c.attach("hog", "g1")
        taken = next(i for i in range(64) if not c.qemu_io("g1", "hog", f"write -P {i + 1} {32 * i}M 32M"))
        c.expect_soon(lambda: c.health() != "ok", f"health is not ok with full disks, after {32 * taken} MiB")
        # A limit for all the reads together would judge the machine's speed.
        reads = (f"read -P {i + 1} {32 * i}M 32M" for i in range(taken))
        c.expect(all(c.qemu_io("g1", "hog", read, seconds=10) for read in reads), "full disks lose nothing")
        c.record("read-all")
        c.do("volume", "delete", "hog", "--force", "--purge")
        c.settle()
    with c.phase("space is back", "steady"):
        pass


def reads_without_2f(c):
    with c.phase("reads without 2f servers", "patient"):
        c.stop("load")
        c.hold_shared_volume()
        c.heal()
        c.do("throttle", "4M")
        c.kill("s0")
        shutil.rmtree(c.disk("s0"))
        c.start("s0")
        # If health is ok too early, the reads lack the pieces of s0.
        c.expect_soon(lambda: c.health() != "ok", "health is not ok with an empty disk")
        c.expect_soon(lambda: c.health() == "ok", "and is ok after a slow rebuild", 120)
        c.kill(*(gone := c.servers[1 : 1 + 2 * c.f]))
        c.record("read-all")
        c.do("throttle", "off")
        c.start(*gone)
        c.share_again()
        c.start("load")
        c.settle()


def pauses_amid_rebuilds(c):
    with c.phase("paused amid a rebuild", "steady"):
        c.do("volume", "create", "bulk", "--size", "768M", "--code", c.code)
        c.attach("bulk", "g1")
        c.expect(c.qemu_io("g1", "bulk", "write -P 1 0 768M", seconds=120), "there is much to rebuild")
        for name, delay in zip(c.servers, [0.3, 0.5, 0.7, 0.9]):
            c.kill(name)
            shutil.rmtree(c.disk(name))
            c.start(name)
            time.sleep(delay)
            c.signal(SIGSTOP, name)
            time.sleep(8)
            c.signal(SIGCONT, name)
            c.heal()
        c.expect(not charges(c), f"nobody is charged: {charges(c)}")
        c.do("volume", "delete", "bulk", "--force", "--purge")


def lie(c, name, mode):
    c.faults["lies"] += mode != "honest"
    proxy = ["stonework-lab", "lie", "--key", f"{name}/servers/{name}.key", "--listen", c.addresses[name]]
    if f"{name}-proxy" not in c.processes:
        private = c.address()
        c.stop(name)
        if "advertise =" not in c.config(name).read_text():
            c.edit(c.config(name), "^listen", f'advertise = "{c.addresses[name]}"\nlisten')
        c.edit(c.config(name), "^listen = .*", f'listen = "{private}"')
        c.commands[f"{name}-proxy"] = [*proxy, "--upstream", private, "honest"]
        c.start(name, f"{name}-proxy")
        c.heal()
    if c.run(*proxy, mode).returncode:
        c.expect(False, f"{name} is told to be {mode}")


def charges(c):
    """Charges of dishonesty, as pairs of suspect and kind."""
    return {(s["name"], s["kind"]) for s in c.ask("status")["suspects"] if s["weight"] != "slow"}


def lying_servers(c):
    liars = c.servers[: c.f]
    for mode in SERVER_LIES:
        with c.phase(f"lie: {mode}", "steady", 0):
            # The list of suspects starts afresh with the manager.
            c.stop("manager")
            c.start("manager")
            c.heal()
            c.expect(not charges(c), f"the list starts empty: {charges(c)}")
            for name in liars:
                lie(c, name, mode)
            time.sleep(3)
            c.record("read-all")
            c.expect_soon(lambda: any(s["name"] in liars for s in c.ask("status")["suspects"]), f"{mode} is named")
            c.expect(all(suspect in liars for suspect, _ in charges(c)), f"nobody else is charged: {charges(c)}")
            for name in liars:
                lie(c, name, "honest")
            c.heal()


def lies_amid_crashes(c):
    """Every block must be read beside the liars."""
    liars, others = c.servers[: c.f], c.servers[c.f :]
    for mode in "invent", "stale", "forget", "zeros", "equivocate", "random":
        with c.phase(f"{mode} amid crashes", "patient"):
            for name in liars:
                lie(c, name, mode)
            for _ in range(4):
                time.sleep(random.uniform(0.5, 2))
                victims = random.sample([*others, "g0", "g1"], random.choice([1, 2, len(others) + 2]))
                c.kill(*victims)
                time.sleep(random.random())
                c.start(*victims)
            c.record("read-all")
            for name in liars:
                lie(c, name, "honest")
            c.settle()
            c.expect(all(suspect in liars for suspect, _ in charges(c)), f"nobody else is charged: {charges(c)}")


def lies_beside_old_disks(c):
    """This is one fault too many, so calls may stall. None may be wrong."""
    liars = c.servers[: c.f]
    for mode, name in zip(["stale", "forget", "zeros"], c.servers[c.f :]):
        with c.phase(f"{mode} beside an old disk", "patient"):
            c.kill(name)
            shutil.copytree(c.disk(name), c.directory / name / "old")
            c.start(name)
            c.heal()
            for liar in liars:
                lie(c, liar, mode)
            time.sleep(3)
            c.kill(name)
            shutil.rmtree(c.disk(name))
            (c.directory / name / "old").rename(c.disk(name))
            c.start(name)
            time.sleep(4)
            for liar in liars:
                lie(c, liar, "honest")
            c.heal()


def lie_as_client(c, mode, *options):
    result = c.run(
        "stonework-lab",
        "lie-client",
        "--admin",
        c.admin,
        "--keys",
        "keys",
        "--code",
        c.code,
        "--seconds",
        2,
        mode,
        *options,
    )
    c.expect(result.returncode == 0, f"{mode} {options} does no harm {result.stderr[-300:]}")


def lying_clients(c):
    keys = c.directory / "keys"
    keys.mkdir()
    for name in c.servers:
        shutil.copy(c.directory / name / "servers" / f"{name}.key", keys)
    with c.phase("lying clients", "steady"):
        for mode, league in itertools.product(CLIENT_LIES, [[], ["--league"]]):
            lie_as_client(c, mode, *league)
        c.heal()


def takeovers(c):
    for name in c.servers[: c.f]:
        lie(c, name, "random")
    for _, volume, fate in itertools.product(range(2), ["small", "large"], ["running", "paused", "killed", "standby"]):
        old = c.holders[volume]
        heir = "g1" if old == "g0" else "g0"
        with c.phase(f"takeover: {fate}", "handover", 1):
            if fate == "paused":
                c.signal(SIGSTOP, old)
            elif fate == "killed":
                c.kill(old)
            with c.moving(volume, heir):
                c.do("volume", "attach", volume, "--node", heir, "--standby" if fate == "standby" else "--force")
                attached = lambda: [
                    (a["node"], a["standby"], a["serving"]) for a in c.ask("volume", "show", volume)["attachments"]
                ]
                c.expect_soon(lambda: attached() == [(heir, False, True)], "the heir alone holds the volume")
            time.sleep(1)
            if fate == "paused":
                c.signal(SIGCONT, old)
            elif fate == "killed":
                c.start(old)
            c.record("read-all")
    with c.phase("after takeovers", "handover"):
        for name in c.servers[: c.f]:
            lie(c, name, "honest")
        c.settle()


def send_garbage(address, with_tls):
    host, port = address.split(":")
    openings = [
        b"",
        b"\xff" * 8,
        b"\x16\x03\x01\xff\xff",
        b"GET /" + b"a" * 99999,
        b"\0\0\0\3IHAVEOPT\0\0\0\7\xff\xff\xff\xff",
    ]
    with suppress(OSError), socket.create_connection((host, int(port)), 1) as link:
        if with_tls:
            link = ssl._create_unverified_context().wrap_socket(link)
        link.sendall(random.choice(openings) + random.randbytes(random.choice([1, 30, 999, 200_000])))


async def is_refused(uri, command, offset, length):
    connection = await nbd.Connection.open(uri)
    try:
        await asyncio.wait_for(
            connection.call(command, offset, length, b"x" * length if command == nbd.WRITE else b""), 10
        )
    except (nbd.Refused, nbd.Lost):
        return True
    finally:
        connection.close()


def bad_requests(c):
    """The history shows that none of these took effect."""
    size = 32 << 20
    requests = [
        ("shared", nbd.WRITE, 256, 256),
        ("shared", nbd.WRITE, 0, 4352),
        ("small", 99, 0, 4096),
        ("small", nbd.READ, 0, 2**32 - 1),
    ]
    for command, offset in itertools.product(
        [nbd.READ, nbd.WRITE, nbd.TRIM, nbd.WRITE_ZEROES], [size - 4096, size, 2**64 - 4096]
    ):
        requests.append(("small", command, offset, 8192))
    with c.phase("bad requests", "steady"):
        taken = [request for request in requests if not asyncio.run(is_refused(c.uri("g0", request[0]), *request[1:]))]
        c.expect(not taken, f"{len(requests)} bad requests are refused {taken}")
        c.heal()


def wrong_disks(c):
    def refuses(claim):
        result = c.run("timeout", 5, *c.commands["s3"])
        c.expect(
            result.returncode == 1 and "hint:" in result.stderr, f"a server refuses {claim}: {result.stderr[-300:]!r}"
        )

    with c.phase("wrong disks", "steady"):
        c.stop("s3")
        known = next(c.disk("s3").glob("format-*"))
        unknown = known.rename(known.with_name(known.name + "99"))
        refuses("a format that it does not know")
        unknown.rename(known)
        c.stop("s4")
        shutil.copytree(c.disk("s4"), c.directory / "s3/foreign")
        c.start("s4")
        c.edit(c.config("s3"), "/s3/data", "/s3/foreign")
        refuses("the disk of another")
        c.edit(c.config("s3"), "/s3/foreign", "/s3/data")
        c.start("s3")
        c.heal()


def garbage(c, reads_all=True):
    with c.phase("garbage on every port", "steady"):
        addresses = [
            c.web,
            *(book[name] for book in (c.addresses, c.metrics) for name in ("manager", "g0", "g1", "s2", "s3", "s4")),
        ]
        idlers = [socket.create_connection(address.split(":")) for address in addresses for _ in range(25)]
        for turn, address in itertools.product(range(60), addresses):
            send_garbage(address, with_tls=turn % 20 == 0)
        c.expect(
            json.loads(c.do("status", "--json"))["servers"]["up"] == len(c.servers), "all are up amid idle sockets"
        )
        for idler in idlers:
            idler.close()
        page = lambda host: c.run("curl", "-sf", "-H", f"Host: {host}", f"http://{c.web}/").returncode == 0
        c.expect_soon(
            lambda: page("localhost") and not page("example.net"), "the page answers, and only to its own name"
        )
        if reads_all:
            c.heal()
