"""Stories that draw their faults at random, round after round, until their time is up.

Each round has at most f servers that lie or have lost data, and any number of nodes that are killed, paused or cut off. It
ends with all faults undone, and then every block must be readable and the cluster whole.
"""

import asyncio
import itertools
import random
import shutil
import sys
import time
from contextlib import ExitStack, contextmanager
from signal import SIGCONT, SIGKILL, SIGSTOP

import faults
import nbd
import record
from cluster import PATIENCE_SECONDS, VOLUMES, Cluster

MIB = 1 << 20
WRITERS, ONLOOKER = ("g0", "g1"), "g2"
BURST_WRITES = 48
MOMENTS = "acknowledged", "in the first round", "in the second round", "with a late commit"

# A false list in a close is never named, so the stories that look for a liar's name leave that lie out.
LIES = [*faults.SERVER_LIES, "overlist"]


class RelayedCluster(Cluster):
    """Every link passes a relay, so it can be cut. Caches are tiny, and a third gateway only ever reads."""

    # A volume can be handed to a sharer only if the recorder writes whole blocks of it.
    volumes = {**VOLUMES, "plain": (4096, 4096, "exclusive")}
    volume_bytes = 16 * MIB
    store_settings = f"cache_bytes = {MIB}\n"

    def __init__(self, directory, port, code):
        super().__init__(directory, port, code)
        for name in "pids", "cuts":
            (self.directory / name).mkdir()
        self.exclusive = [volume for volume, (*_, access) in self.volumes.items() if access == "exclusive"]
        self.server_numbers = itertools.count(100)

    def advertise(self, name):
        address = self.address()
        relay = record.__file__.replace("record.py", "relay.py")
        self.commands[f"{name}-relay"] = [sys.executable, relay, self.directory, name, address, self.addresses[name]]
        self.start(f"{name}-relay")
        return address

    def start(self, *names):
        for name in names:
            super().start(name)
            if self.commands[name][0] == "stonework":
                (self.directory / "pids" / name).write_text(str(self.processes[name].pid))

        # A command does not wait for a manager that has yet to open its port.
        deadline = time.monotonic() + PATIENCE_SECONDS
        while "manager" in names and "cannot reach" in self.attempt("status").stderr and time.monotonic() < deadline:
            time.sleep(0.1)

    def install(self):
        super().install()
        self.join("gateway", ONLOOKER)
        record.mark(self.history, "onlooker", self.addresses[ONLOOKER])

    def nodes(self):
        return [*self.servers, *WRITERS, ONLOOKER, "manager"]

    @contextmanager
    def cut(self, senders, receivers, both_ways=True):
        links = {(sender, receiver) for sender in senders for receiver in receivers if sender != receiver}
        if both_ways:
            links |= {(receiver, sender) for sender, receiver in links}

        files = [self.directory / "cuts" / f"{sender}-{receiver}" for sender, receiver in links]
        self.faults["cuts"] += bool(files)
        for file in files:
            file.touch()
        try:
            yield
        finally:
            for file in files:
                file.unlink(missing_ok=True)

    def isolated(self, *names):
        return self.cut(names, [node for node in self.nodes() if node not in names])

    @contextmanager
    def paused(self, *names):
        self.faults["pauses"] += bool(names)
        self.signal(SIGSTOP, *names)
        try:
            yield
        finally:
            self.signal(SIGCONT, *names)

    @contextmanager
    def dead(self, *names):
        self.kill(*names)
        yield
        self.start(*names)

    @contextmanager
    def lying(self, names, mode):
        for name in names:
            faults.lie(self, name, mode)
        yield
        for name in names:
            faults.lie(self, name, "honest")

    def copy_disks(self, names):
        """A copy of a paused server's disk is what a crash would have left."""
        with self.paused(*names):
            time.sleep(0.1)
            for name in names:
                shutil.rmtree(self.directory / name / "old", ignore_errors=True)
                self.run("cp", "-a", self.disk(name), self.directory / name / "old", check=True)

    def spoil_disks(self, names, how):
        with self.dead(*names):
            for name in names:
                if how == "rot":
                    faults.flip_bits(self.disk(name), random.choice([1, 10, 300]))
                    continue
                shutil.rmtree(self.disk(name))
                if how == "old":
                    self.run("cp", "-a", self.directory / name / "old", self.disk(name), check=True)

    def read_through(self, gateway, volume):
        self.record("read-all", self.uri(gateway, volume))

    def heir_of(self, volume):
        return next(gateway for gateway in WRITERS if gateway != self.holders[volume])

    def attach_patiently(self, volume, gateway, *flags):
        self.attach(volume, gateway, *flags, "--wait", PATIENCE_SECONDS)

    def take_over(self, volume, how="force"):
        heir = self.heir_of(volume)
        with self.moving(volume, heir):
            if how == "standby":
                self.attach_patiently(volume, heir, "--standby")
                # The standby holds the volume once its first write is acknowledged.
                burst(self, heir, volume, count=1)
            else:
                self.attach_patiently(volume, heir, "--force")

    def scrub_and_heal(self):
        """Rot is a fault until it has been found, so a round must not leave any to the next."""
        self.heal()
        self.do("scrub")
        self.heal()


def rounds(c, share=1):
    deadline = time.monotonic() + share * c.seconds
    for number in itertools.count(1):
        yield number
        if time.monotonic() > deadline:
            return


def burst(c, gateway, volume, count=BURST_WRITES, then=lambda: None, meanwhile=None):
    """Sends recorded writes all at once.

    Calls `then` the moment that the last one is acknowledged. With `meanwhile`, it runs that and waits for no answer.
    """

    async def send(log):
        guest = record.Guest(c.history, log, c.uri(gateway, volume))
        connection = await guest.connect()
        units = connection.size // guest.unit
        sizes = random.choices([1, 2, 16, 256], [8, 2, 1, 1], k=count)
        writes = asyncio.gather(*(guest.call(connection, nbd.WRITE, random.randrange(units - n), n) for n in sizes))

        if meanwhile:
            await asyncio.to_thread(meanwhile)
            connection.close()
        await writes
        then()
        connection.close()

    with record.open_log(c.history) as log:
        asyncio.run(asyncio.wait_for(send(log), PATIENCE_SECONDS))


def fail_gateway(c, name, fate, undo):
    """Takes effect at once, since it may come just after an acknowledgement."""
    if fate == "killed":
        c.end(SIGKILL, name)
        undo.callback(lambda: name in c.processes or c.start(name))
    elif fate == "paused":
        undo.enter_context(c.paused(name))
    elif fate == "cut off":
        undo.enter_context(c.isolated(name))
    elif fate == "cut from the manager":
        undo.enter_context(c.cut([name], ["manager"]))


def fail_amid_writes(c, name, volume, moment, fail, undo):
    """Calls `fail` at the given moment in the life of a burst of writes. What the cuts hold back arrives after `undo`."""
    if moment == "with a late commit":
        undo.enter_context(c.cut([name], ["manager"], both_ways=False))
        return burst(c, name, volume, meanwhile=lambda: (time.sleep(1.5), fail()))
    if moment == "acknowledged":
        return burst(c, name, volume, then=fail)

    unreached = random.sample(c.servers, random.randint(1, len(c.servers) - 1))
    with ExitStack() as answers:
        if moment == "in the first round":
            undo.enter_context(c.cut([name], unreached, both_ways=False))
        else:
            answers.enter_context(c.cut(c.servers, [name], both_ways=False))

        def meanwhile():
            time.sleep(0.3)
            if moment == "in the second round":
                undo.enter_context(c.cut([name], unreached, both_ways=False))
                answers.close()
                time.sleep(0.2)
            fail()

        burst(c, name, volume, meanwhile=meanwhile)


# What happens to servers just as the holder fails. The volume must work again before any of it is undone.
HARMS = [
    "nothing",
    "f killed",
    "f paused",
    "f cut off",
    "f lie",
    "f emptied",
    "f rolled back",
    "f rot",
    "f rolled back later",
    "some restart",
    "all restart",
    "the manager restarts",
    "all restart but f",
    "f lie and all restart",
    "f emptied and all restart",
    "f rolled back and all restart",
]


def harm_servers(c, harm, victims, undo):
    others = [name for name in c.servers if name not in victims]
    restarting = {
        "some restart": random.sample(c.servers, random.randint(1, len(c.servers) - 1)),
        "the manager restarts": ["manager"],
    }.get(harm, others if "all restart" in harm else [])

    with c.dead(*restarting):
        if harm in ("f killed", "all restart but f"):
            undo.enter_context(c.dead(*victims))
        elif harm == "f paused":
            undo.enter_context(c.paused(*victims))
        elif harm == "f cut off":
            undo.enter_context(c.isolated(*victims))
        elif harm == "f rolled back later":
            c.copy_disks(victims)
        elif harm.startswith(("f emptied", "f rolled back", "f rot")):
            c.spoil_disks(victims, "empty" if "emptied" in harm else "rot" if "rot" in harm else "old")
        elif "all restart" in harm:
            c.kill(*victims)
            c.start(*victims)


@contextmanager
def onlooker(c, volume, role):
    """A reader or a standby that keeps reading. It may be made to wait, but must get no error."""
    c.attach_patiently(volume, ONLOOKER, *(["--standby"] if role == "standby" else ["--mode", "read-only"]))
    c.commands["onlooker"] = c.recorder("load", c.uri(ONLOOKER, volume), "--mix", "reads")
    c.start("onlooker")
    c.read_through(ONLOOKER, volume)
    yield
    c.stop("onlooker")
    c.do("volume", "detach", volume, "--node", ONLOOKER)


def succeed(c, volume, successor):
    """Gives the volume a working holder again, and reads all of it through each gateway that gets it on the way."""
    old, heir = c.holders[volume], c.heir_of(volume)
    if successor == "restart":
        c.start(old)
    elif successor == "sharer":
        with c.moving(volume, heir):
            c.do("volume", "detach", volume, "--node", old)
            c.attach_patiently(volume, heir, "--mode", "shared")
        c.read_through(heir, volume)
        with c.moving(volume, heir):
            c.attach_patiently(volume, heir, "--force")
    else:
        c.take_over(volume, successor)
    c.read_through(c.holders[volume], volume)


def succession(c):
    """One holder fails with writes under way or just acknowledged, servers fail with it, and another takes its place."""
    volume = random.choice(c.exclusive)
    fate = random.choices(["killed", "paused", "cut off", "cut from the manager", "running"], [6, 2, 2, 1, 1])[0]
    moment = random.choices(MOMENTS, [3, 1, 1, 1])[0]
    harm, lie, victims = random.choice(HARMS), random.choice(LIES), random.sample(c.servers, c.f)
    successors = ["force", "standby"] + ["restart"] * (fate == "killed") + ["sharer"] * 2 * (volume == "plain")
    successor = random.choice(successors)
    role, arrival = random.choice(["reader", "standby"]), random.choices(["never", "before", "after"], [4, 1, 1])[0]
    if successor in ("standby", "sharer"):
        role = "reader"

    old = c.holders[volume]
    name = f"{volume}: {old} {fate}, {moment}; {harm}{f' ({lie})' * (' lie' in harm)} {victims}; {successor}"
    with c.phase(name + f"; a {role} {arrival}" * (arrival != "never"), "handover", 0), ExitStack() as onlookers:
        with ExitStack() as gateway_fault, ExitStack() as server_faults:
            if " lie" in harm:
                server_faults.enter_context(c.lying(victims, lie))
            if "rolled back" in harm and random.random() < 0.5:
                c.copy_disks(victims)
            if arrival == "before":
                onlookers.enter_context(onlooker(c, volume, role))

            fail_amid_writes(c, old, volume, moment, lambda: fail_gateway(c, old, fate, gateway_fault), gateway_fault)
            harm_servers(c, harm, victims, server_faults)
            if successor == "restart":
                gateway_fault.close()
                c.kill(old)

            if arrival == "before":
                c.read_through(ONLOOKER, volume)
            elif arrival == "after":
                # A holder that does not answer may be deposed for the onlooker's sake.
                if successor != "restart":
                    record.mark(c.history, "moving", volume)
                onlookers.enter_context(onlooker(c, volume, role))

            # A forced attach ends a standby's attachment, as it does the holder's.
            if role == "standby" and successor == "force":
                onlookers.close()
            succeed(c, volume, successor)

            if harm == "f rolled back later":
                c.spoil_disks(victims, "old")

            # The old holder returns while the servers are still at fault, and finds that it is fenced.
            gateway_fault.close()
            time.sleep(0.5)

        c.scrub_and_heal() if "rot" in harm else c.heal()


def lost_sharer(c):
    """The steward closes the generation of a sharer that is detached, and the other sharer goes on without an error."""
    gone, survivor = random.sample(WRITERS, 2)
    fate = random.choice(["killed", "paused", "cut off", "running"])
    moment = random.choice(MOMENTS)
    harm = random.choice([harm for harm in HARMS if "later" not in harm])
    lie, victims = random.choice(LIES), random.sample(c.servers, c.f)

    with c.phase(f"shared: {gone} {fate}, {moment}; {harm}{f' ({lie})' * (' lie' in harm)} {victims}", "handover", 0):
        with ExitStack() as server_faults, ExitStack() as gateway_fault:
            if " lie" in harm:
                server_faults.enter_context(c.lying(victims, lie))

            fail = lambda: fail_gateway(c, gone, fate, gateway_fault)
            fail_amid_writes(c, gone, "shared", moment, fail, gateway_fault)
            harm_servers(c, harm, victims, server_faults)

            with c.moving("shared", survivor):
                c.do("volume", "detach", "shared", "--node", gone)
                burst(c, survivor, "shared")
            c.read_through(survivor, "shared")
            gateway_fault.close()
            time.sleep(0.5)

        record.mark(c.history, "moving", "shared")
        c.attach_patiently("shared", gone, "--mode", "shared")
        c.scrub_and_heal() if "rot" in harm else c.heal()
        record.mark(c.history, "sharing", "shared")


def successions(c):
    c.copy_disks(c.servers)
    for number in rounds(c):
        lost_sharer(c) if number % 5 == 0 else succession(c)


def blow(c):
    """One passing fault of any nodes, after which a volume may change hands."""
    nodes = c.nodes()
    nodes.remove(ONLOOKER)
    victims = random.sample(nodes, random.choice([1, 1, 2, 3, len(nodes) // 2, len(nodes)]))
    others = [node for node in nodes if node not in victims]
    fault = random.choice(
        [
            lambda: c.dead(*victims),
            lambda: c.paused(*victims),
            lambda: c.cut(victims, others),
            lambda: c.cut(victims, others, both_ways=False),
            lambda: c.cut(others, victims, both_ways=False),
        ]
    )
    with fault():
        time.sleep(random.choice([0.1, 0.5, 1, 3]))

    time.sleep(random.random())


def storms(c):
    """Passing faults of any nodes, beside f servers that lie or lose data, while members are replaced."""
    c.copy_disks(c.servers)
    for _ in rounds(c):
        victims = random.sample(c.servers, c.f)
        harm = random.choice(["lie", "lie", "empty", "old", "rot", "given up", "nothing"])
        lie, drained = random.choice(LIES), random.choice([None, random.choice(c.servers)])
        if harm == "given up":
            drained = None

        name = f"storm: {harm}{f' ({lie})' * (harm == 'lie')} {victims}" + f"; {drained} drains" * bool(drained)
        with c.phase(name, "handover", 0), ExitStack() as undo:
            if harm == "lie":
                undo.enter_context(c.lying(victims, lie))
            if drained:
                c.do("server", "drain", drained, "--no-wait")

            if harm in ("empty", "old", "rot"):
                c.spoil_disks(victims, harm)
            elif harm == "given up":
                replace(c, victims)

            for _ in range(5):
                blow(c)

            # A liar's groups must work once the other faults are over.
            c.take_over(random.choice(c.exclusive), random.choice(["force", "standby"]))
            c.record("read-all")
            undo.close()

            if drained:
                c.do("server", "drain", drained)
                c.do("server", "drain", drained, "--cancel")
            c.scrub_and_heal()
            for name in c.servers:
                if not (c.directory / name / "old").exists() or random.random() < 0.1:
                    c.copy_disks([name])


def replace(c, names):
    for name in names:
        c.kill(name)
        c.servers.remove(name)
        c.do("server", "remove", name, "--force")
        c.join("server", f"s{next(c.server_numbers)}")


def full_disks(c):
    """Once the disks are full only new blocks are refused. Overwrites, takeovers and rebuilds go on."""
    with c.phase("small disks", "patient", 0):
        c.heal()
        c.stop("load")
        c.record("fill", *c.holder_uris(), "--share", 1)
        c.commands["load"] = c.recorder("load", *c.uris(), "--mix", "overwrites")
        for name in c.servers:
            with c.dead(name):
                c.set_capacity(name, 64 * MIB)
        c.start("load")
        c.heal()

    with c.phase("a neighbour fills the disks", "patient", 0):
        c.do("volume", "create", "hog", "--size", "1G", "--code", c.code)
        c.attach("hog", ONLOOKER)
        write = lambda i: c.qemu_io(ONLOOKER, "hog", f"write -P {i + 1} {8 * i}M 8M", seconds=PATIENCE_SECONDS)
        taken = next(i for i in range(128) if not write(i))
        c.expect(taken > 0, f"new blocks are refused after {8 * taken} MiB")

    with c.phase("overwrites on full disks", "steady", 10):
        c.record("read-all")

    # A server that the groups have written past lacks the room for all their data. Any other must get back all that it loses.
    whole = lambda: {it["name"] for it in c.ask("server", "list") if it["up"] and it["in_sync_groups"] == it["groups"]}
    for _ in rounds(c, 0.5):
        deadline = time.monotonic() + PATIENCE_SECONDS
        while len(in_sync := sorted(whole())) < c.f and time.monotonic() < deadline:
            time.sleep(0.3)
        victims = random.sample(in_sync, c.f)
        volume, moment = random.choice(c.exclusive), random.choice(MOMENTS)
        harm = random.choice(["nothing", "f killed", "some restart", "all restart", "f rot", "f emptied"])
        old = c.holders[volume]
        with c.phase(f"full, {volume}: {old} killed, {moment}; {harm} {victims}", "handover", 0):
            with ExitStack() as undo:
                fail_amid_writes(c, old, volume, moment, lambda: fail_gateway(c, old, "killed", undo), undo)
                harm_servers(c, harm, victims, undo)
                succeed(c, volume, "force")
            c.record("read-all")

            if harm in ("f rot", "f emptied"):
                c.do("scrub")
                c.expect_soon(lambda: whole() >= set(victims), f"{victims} catch up on full disks", PATIENCE_SECONDS)

    with c.phase("a holder leaves large writes on every full disk", "handover", 0), ExitStack() as undo:
        old = c.holders["large"]
        with c.cut(c.servers, [old], both_ways=False):
            burst(c, old, "large", meanwhile=lambda: (time.sleep(1), fail_gateway(c, old, "killed", undo)))

        time.sleep(8)
        succeed(c, "large", "force")

    with c.phase("a trim makes a little room", "handover"):
        reads = [f"read -P {i + 1} {8 * i}M 8M" for i in range(taken)]
        c.expect(c.qemu_io(ONLOOKER, "hog", *reads, seconds=PATIENCE_SECONDS), "full disks lose nothing")
        kept = taken * 3 // 4
        is_trimmed = c.qemu_io(ONLOOKER, "hog", f"discard {8 * kept}M {1024 - 8 * kept}M", seconds=PATIENCE_SECONDS)
        c.expect(is_trimmed, "a trim works on full disks")
        c.scrub_and_heal()

    c.copy_disks(c.servers)
    for _ in rounds(c, 0.5):
        succession(c)
    c.expect(c.qemu_io(ONLOOKER, "hog", *reads[:kept], seconds=PATIENCE_SECONDS), "nearly full disks lose nothing")


def every_member_is_whole(c):
    """`ok` is only the cluster's own word. With 2f servers cut off, a read needs the piece of every other member."""
    with c.phase("reads without each 2f servers", "patient", 0):
        c.stop("load")
        c.hold_shared_volume()
        c.heal()
        for first in range(len(c.servers)):
            with c.isolated(*(c.servers * 2)[first : first + 2 * c.f]):
                c.record("read-all")

        with c.isolated(*c.servers[2 * c.f :]):
            is_answered = c.qemu_io(c.holders["plain"], "plain", "read 0 4M", seconds=10)
            c.expect(not is_answered, "the cuts are real: nothing is read from 2f servers")
        c.heal()
        c.expect(c.qemu_io(c.holders["plain"], "plain", "read 0 4M", seconds=PATIENCE_SECONDS), "and then it is")
