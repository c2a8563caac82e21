"""Stories in which requests to the manager are late or lose their responses, and in which it returns on old state."""

import asyncio
import itertools
import random
import shutil
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from cluster import Broken
from guest import READ, WRITE, Link
from rig import MIB, PATIENCE_SECONDS, REPAIR_SECONDS
from stories import attempt, held_alone

# A caller gives a request up after 15 s.
LATENESS_SECONDS = 20


class FaultyPath:
    """A relay between one caller and the manager, which changes no byte and spoils one chosen message.

    The links are encrypted, so a message is chosen by its number, and a story gives each of its paths another number.
    A `late` message waits for `release`, even if its sender has hung up. A `lost` one arrives, and the path then breaks for a while.
    With `holds_links`, the caller's next link then waits for `release`.
    """

    def __init__(self, c, config):
        split = lambda address: (address.split(":")[0], int(address.split(":")[1]))
        address, self.manager = c.address(), split(c.addresses["manager"])
        self.fate, self.countdown, self.released = None, iter([]), threading.Event()
        self.has_struck, self.broken_until, self.holds_links = False, 0, False
        c.edit(config, f'"{c.addresses["manager"]}"', f'"{address}"')
        threading.Thread(target=self.accept, args=[socket.create_server(split(address))], daemon=True).start()

    def spoil(self, number, fate, outage_seconds=3):
        self.outage_seconds = outage_seconds
        self.released.clear()
        self.fate, self.countdown, self.has_struck = fate, itertools.count(number - 1, -1), False

    def release(self):
        self.countdown = iter([])
        self.released.set()

    def accept(self, listener):
        while True:
            threading.Thread(target=self.requests, args=[listener.accept()[0]], daemon=True).start()

    def requests(self, caller):
        is_lost = threading.Event()
        if self.holds_links and self.has_struck:
            self.released.wait()
        with suppress(OSError), caller, socket.create_connection(self.manager) as manager:
            threading.Thread(target=self.responses, args=[manager, caller, is_lost], daemon=True).start()
            while not is_lost.is_set() and (data := caller.recv(1 << 16)) and time.monotonic() > self.broken_until:
                if next(self.countdown, None) == 0:
                    self.has_struck = True
                    if self.fate == "late":
                        self.released.wait()
                    else:
                        is_lost.set()
                        self.broken_until = time.monotonic() + self.outage_seconds
                manager.sendall(data)
                # The manager is to see the request before it sees the end of the link.
                time.sleep(0.5 * (self.has_struck and (is_lost.is_set() or self.fate == "late")))
            caller.shutdown(socket.SHUT_RDWR)
            manager.shutdown(socket.SHUT_RDWR)

    def responses(self, manager, caller, is_lost):
        with suppress(OSError):
            while data := manager.recv(1 << 16):
                if not is_lost.is_set():
                    caller.sendall(data)
            caller.shutdown(socket.SHUT_WR)


def spoiled_opens(c, fate):
    """Ten gateways open their volumes, after a restart and after a fence. The n-th has its n-th message spoiled."""
    c.set_up(c.n, gateways=10)
    holders = c.gateways
    with c.dead("manager", *holders):
        c.edit(c.config("manager"), "^", "holder_grace_seconds = 5\n")
        paths = [FaultyPath(c, c.config(name)) for name in holders]
    for name in holders:
        c.create(f"of-{name}", size=MIB, writers=[name])
    load = c.load(depth=2, pause=0.1, most=16)

    def open_again(let_go, cause):
        for number, path in enumerate(paths, 1):
            path.spoil(number, fate)
        let_go()
        time.sleep(LATENESS_SECONDS if fate == "late" else 5)
        for path in paths:
            path.release()
        time.sleep(3)
        struck = sum(path.has_struck for path in paths)
        return c.must_end("P22", f"after {cause}, {struck} gateways each had one request to the manager {fate}")

    c.kill(*holders)
    if not open_again(lambda: c.start(*holders), "a restart"):
        with c.paused(*c.servers[: c.f + 1]):
            c.hung(c.some_writes(c.attached, 2), patience=1)
            c.pause(*holders)
        c.soon(lambda: c.depositions() >= len(holders), 60)
        if not open_again(lambda: c.resume(*holders), f"a pause in which the steward fenced {c.depositions()} of them"):
            c.verdict("P22", c.unload(load), "the load's calls end")
    return "P45"


def late_opens(c):
    return spoiled_opens(c, "late")


def lost_opens(c):
    return spoiled_opens(c, "lost")


def late_commands(c):
    """An admin's command is held up. The admin repeats it, and goes on to use the volume. Only then does it arrive."""
    c.set_up(c.n)
    commands = {"delete": ["--force"], "detach": [], "attach": ["--node", "g1", "--force"]}
    cases = [(f"{verb}{number}", verb, number) for verb in commands for number in (2, 3, 4)]
    create = lambda volume: c.do("volume", "create", volume, "--size", MIB, "--code", c.code)

    paths = []
    for volume, _, number in cases:
        create(volume)
        c.do("volume", "attach", volume, "--node", "g0")
        shutil.copy(c.directory / c.admin, c.directory / f"manager/{volume}.toml")
        paths.append(FaultyPath(c, f"manager/{volume}.toml"))
        paths[-1].spoil(number, "late")

    def command_twice(case):
        volume, verb, _ = case
        for admin in f"manager/{volume}.toml", None:
            c.attempt("volume", verb, volume, *commands[verb], admin=admin)

    with ThreadPoolExecutor(len(cases)) as pool:
        list(pool.map(command_twice, cases))
    for volume, verb, _ in cases:
        if verb == "delete":
            create(volume)
        c.declare(volume, size=MIB)
        c.give(volume, "g0", "exclusive", "--force")
    c.must_end("P7", "the volumes are written", c.pieces(c.attached, WRITE))

    load = c.load(depth=2, pause=0.05, most=16)
    for path in paths:
        path.release()
    time.sleep(5)
    holders = {each["name"]: [it["node"] for it in each["attachments"]] for each in c.ask("volume", "list")}
    undone = [volume for volume, *_ in cases if holders.get(volume) != ["g0"]]
    struck = sum(path.has_struck for path in paths)
    c.verdict("P54", not undone, f"{struck} commands arrive late, and delete or take away {undone or 'no volume'}")
    c.must_end("P1 P22", "every block is still there")
    c.verdict("P22", c.unload(load), "the load's calls end")


def lost_commands(c, is_control=False):
    """An admin's command takes effect, but its response is lost. It must not be refused as a repetition, or take effect twice.

    A command whose handshake is lost may say that it cannot reach the manager, and must then have had no effect.
    In the control the new volumes exist already.
    """
    c.set_up(c.n)
    c.create("plain")
    commands = {"create": ["--size", MIB, "--code", c.code], "resize": ["--size", 2 * MIB], "attach": ["--node", "g1"], "delete": []}
    cases = [(f"{verb}{number}", verb, number) for verb in commands for number in (2, 3, 4)]

    paths = []
    for volume, verb, number in cases:
        if verb != "create" or is_control:
            c.do("volume", "create", volume, *commands["create"])
        shutil.copy(c.directory / c.admin, c.directory / f"manager/{volume}.toml")
        paths.append(FaultyPath(c, f"manager/{volume}.toml"))
        paths[-1].spoil(number, "lost", outage_seconds=0)

    command = lambda case: c.attempt("volume", case[1], case[0], *commands[case[1]], admin=f"manager/{case[0]}.toml")
    with ThreadPoolExecutor(len(cases)) as pool:
        failed = {case[0]: result.stderr for case, result in zip(cases, pool.map(command, cases)) if result.returncode}
    struck = sum(path.has_struck for path in paths)
    refused = {volume: text for volume, text in failed.items() if "cannot reach the manager" not in text}
    claim = f"{struck} commands lose a response, {len(failed)} fail, and {refused or 'none'} are refused"
    c.verdict("P54", struck > len(failed) and not refused, claim)

    effects = {"create": [(MIB, 0)], "resize": [(2 * MIB, 0)], "attach": [(MIB, 1)], "delete": []}
    listed = c.ask("volume", "list")
    found = lambda volume: [(each["size_bytes"], len(each["attachments"])) for each in listed if each["name"] == volume]
    wrong = {volume: found(volume) for volume, verb, _ in cases if volume not in failed and found(volume) != effects[verb]}
    c.verdict("P54", not wrong, f"each of the others has taken effect once {wrong}")
    untouched = lambda verb: [] if verb == "create" else [(MIB, 0)]
    wrong = {volume: found(volume) for volume, verb, _ in cases if volume in failed and found(volume) != untouched(verb)}
    c.verdict("P54", not wrong, f"none of those that failed has taken effect {wrong}")
    c.must_end("P22", "another volume is untouched")


def control_lost_commands(c):
    lost_commands(c, is_control=True)


def overtaken_commands(c, is_control=False):
    """A command takes effect, and its response is lost. Before it can ask again, another admin undoes it, and the manager may
    restart. Only so does a second effect show. In the control the admin gives the command anew.

    Each command loses one message after another, until it is found to have taken effect without knowing so.
    """
    c.set_up(c.n)
    size = ["--size", MIB, "--code", c.code]
    commands = {"create": size, "attach": ["--node", "g1", "--force"], "detach": [], "delete": ["--force"]}
    effects = {"create": [[]], "attach": [["g1"]], "detach": [[]], "delete": []}
    holders = lambda volume: [[it["node"] for it in each["attachments"]] for each in c.ask("volume", "list") if each["name"] == volume]

    def undo(verb, volume):
        if verb == "create":
            c.do("volume", "delete", volume)
            return
        if verb == "delete":
            c.do("volume", "create", volume, *size)
        c.declare(volume, size=MIB)
        c.give(volume, "g0", "exclusive", "--force")
        c.must_end("P7", f"{volume} is written", c.pieces(c.attached[-1:], WRITE))

    def is_overtaken(verb, restarts, number):
        volume = f"{verb}{next(c.numbers)}"
        if verb != "create":
            c.do("volume", "create", volume, *size)
            c.do("volume", "attach", volume, "--node", "g0")
        shutil.copy(c.directory / c.admin, c.directory / (admin := f"manager/{volume}.toml"))
        path = FaultyPath(c, admin)
        path.holds_links = True
        path.spoil(number, "lost", outage_seconds=0)

        with ThreadPoolExecutor(1) as pool:
            command = pool.submit(c.attempt, "volume", verb, volume, *commands[verb], admin=admin)
            c.soon(lambda: path.has_struck or command.done())
            has_effect = path.has_struck and c.soon(lambda: holders(volume) == effects[verb], 1.5) and not command.done()
            if has_effect:
                undo(verb, volume)
                if restarts:
                    with c.dead("manager"):
                        pass
                    c.heal()
            path.release()
        if has_effect:
            if is_control:
                c.attempt("volume", verb, volume, *commands[verb])
            said, expected = command.result().stderr.strip() or "nothing", [] if verb == "create" else [["g0"]]
            claim = f"`{verb}` is undone before it asks again, {'across a restart, ' * restarts}says {said!r}, and leaves {holders(volume)}"
            c.verdict("P54", holders(volume) == expected, "CONTROL: " * is_control + claim)
        return has_effect

    for verb, restarts in itertools.product(commands, [False] if is_control else [False, True]):
        # The end of the handshake may share a message with the first request, so the change has no fixed number.
        if not any(is_overtaken(verb, restarts, number) for number in [3, 4, 5, 6] * 10):
            raise Broken(f"no lost message of `{verb}` was the change itself")
    if is_control:
        c.create("plain")
    c.must_end("P1 P22", "every block is still there", c.pieces(c.attached[-1:] if is_control else c.attached))


def control_overtaken_commands(c):
    overtaken_commands(c, is_control=True)


def late_reports(c):
    """While a server is drained, some servers' reports or orders are held up, and one of those servers loses its disk.

    So the manager hears that it is in sync when it no longer is. After each round, `ok` must be true.
    """
    c.is_relayed = True
    c.set_up(c.n + 1, store=lambda _: f"cache_bytes = {MIB}\n")
    c.create("plain", size=32 * MIB)
    c.create("shared", access="shared")
    c.faulty |= set(c.servers)
    shards = lambda name: sum(server["groups"] for server in c.ask("server", "list") if server["name"] == name)

    for _ in c.rounds(0.75):
        c.copy_disks(c.servers)
        load = c.load(depth=2, pause=0.02, most=16)
        drained = random.choice([name for name in c.servers if shards(name)])
        late, how = random.sample(c.servers, random.randint(1, c.n)), random.choice(["old", "empty"])
        what, sides = random.choice([("reports", (late, ["manager"])), ("orders", (["manager"], late))])
        c.do("server", "drain", drained, "--no-wait")
        time.sleep(random.uniform(0, 1.5))
        with c.cut(*sides, both_ways=False):
            time.sleep(random.choice([0.5, 1.5, 3]))
            c.spoil_disks(late[: c.f], how)
            time.sleep(random.choice([0, 1, 5]))

        claim = f"{drained} drains, the {what} of {late} are late, and {late[: c.f]} get an {how} disk"
        hung = c.must_end("P9", claim)
        c.verdict("P27", c.soon(lambda: not shards(drained), REPAIR_SECONDS), f"{claim}; the drain ends")
        c.verdict("P22", c.unload(load), "the load's calls end")
        c.heal()
        gone = random.sample([name for name in c.servers if name != drained], 2 * c.f)
        with c.paused(*gone):
            hung = hung or c.holders_must_read("P28", f"{claim}; once the health is ok, reads end without 2f servers")
        with held_alone(c, "shared") as holder, c.paused(*gone):
            hung = hung or c.must_end("P28", f"{claim}; and so do those of the shared volume", c.pieces([holder]))
        c.do("server", "drain", drained, "--cancel")
        c.heal()
        if hung:
            break
    return "P11"


def copy_state(c, name):
    c.stop("manager")
    shutil.rmtree(c.directory / name, ignore_errors=True)
    shutil.copytree(c.disk("manager"), c.directory / name)
    c.start("manager")
    c.heal()


def back_up(c):
    (c.directory / "backup").unlink(missing_ok=True)
    c.do("manager", "backup", "backup", "--config", c.config("manager"))


def restore(c):
    c.do("manager", "restore", "backup", "--config", c.config("manager"))


def lose_state(c, instead=None):
    c.kill("manager")
    shutil.rmtree(c.disk("manager"))
    if instead:
        (c.directory / instead).rename(c.disk("manager"))


def is_recovering(c):
    return "recovers" in " ".join(c.status()["reasons"])


def resume(c, promise, claim):
    c.verdict(promise, c.soon(lambda: is_recovering(c)), f"{claim}: the manager says that it recovers")
    # MANAGER.md has the admin wait until the hosts have called.
    time.sleep(5)
    if is_recovering(c):
        c.do("manager", "resume", "--wait", PATIENCE_SECONDS)
    c.heal()


def size_of(attachment):
    async def ask():
        link = await Link.open(attachment.uri)
        link.close()
        return link.size

    return asyncio.run(ask())


def restores(c):
    """Under load, volumes are made, grown, moved and handed over. The manager then returns on a state from before that."""
    c.set_up(c.n + 1)
    c.create("plain")
    c.create("shared", access="shared")
    loads = {each: c.load([each], depth=2, pause=0.05) for each in c.attached}
    facts = lambda: {each["id"]: each["size_bytes"] for each in c.ask("volume", "list")}

    def hand_over():
        former = loads.pop(c.holder("plain"))
        c.hand_over("plain")
        loads[c.holder("plain")] = c.load([c.holder("plain")], depth=2, pause=0.05)
        c.must_end("P7", "the new holder writes", c.some_writes([c.holder("plain")]))
        c.unload(former)

    ways = itertools.cycle(itertools.product(["as all servers restart", "alone"], ["an old copy", "a back-up"]))
    for number, (company, state) in zip(c.rounds(), ways):
        copy_state(c, "copy") if state == "an old copy" else back_up(c)
        before = facts()
        c.create(f"later{number}", size=MIB, writers=[random.choice(c.gateways)])
        c.verdict("P55", len(facts()) == len(before) + 1 and max(facts()) > max(before), "a new volume gets a new id")
        c.do("volume", "resize", f"later{number}", "--size", 2 * MIB)
        c.declare(f"later{number}", size=2 * MIB)
        c.verdict("P51", c.soon(lambda: size_of(c.attached[-1]) == 2 * MIB), "a new connection sees the new size")
        c.must_end("P51", "a grown volume is written", c.pieces(c.attached[-1:], WRITE))
        c.do("server", "drain", drained := random.choice(c.servers), "--no-wait")
        hand_over()

        before, restarted = facts(), c.servers * (company != "alone")
        lose_state(c, "copy" if state == "an old copy" else None)
        c.crash(*restarted)
        if state == "a back-up":
            restore(c)
        c.start("manager", *restarted)
        promise, claim = "P56" if state == "an old copy" else "P55", f"the manager returns on {state}, {company}"
        resume(c, promise, claim)
        c.verdict(promise, facts() == before, f"{claim}: the ids and sizes were {before}, and are {facts()}")
        if c.must_end(promise, claim):
            break
        c.attempt("server", "drain", drained, "--cancel")
        hand_over()

    lose_state(c)
    c.start("manager")
    resume(c, "P56", "the manager has nothing but its key")
    if not c.must_end("P56", "the manager had nothing but its key"):
        c.verdict("P22", c.unload(*loads.values()), "the load's calls end")
    return "P39 P40 P55"


def delete_and_forget(c, attachment, state, absent, purges):
    """Deletes a volume while the `absent` servers are dead, and loses the manager. Returns whether the deletion was acknowledged."""
    # A copy from the manager's last term is the hardest to notice.
    c.copy_disks(["manager"]) if state == "an old copy" else back_up(c)
    c.retire(attachment)
    c.crash(*absent)
    is_deleted = not c.attempt("volume", "delete", attachment.volume, "--force", *["--purge"] * purges).returncode
    time.sleep(random.choice([0, 2]) if len(absent) <= c.f else 2)
    lose_state(c, "manager/old" if state == "an old copy" else None)
    if state == "a back-up":
        restore(c)
    return is_deleted


def must_stay_deleted(c, promise, claim, old):
    names = lambda: [each["name"] for each in c.ask("volume", "list")]
    is_gone = c.verdict(promise, c.soon(lambda: old.volume not in names(), 10), f"{claim}: the volume is gone")
    is_closed = c.soon(lambda: not attempt(old, READ, 0, 4096), 10)
    c.verdict(f"{promise} P44", is_closed, f"{claim}: its URI opens nothing")
    return is_gone


def deletions(c, purges=True):
    """A volume is deleted, and the manager returns on a state from before that. The name is then given to a new volume."""
    c.set_up(c.n)
    c.create("plain")
    ways = itertools.cycle(itertools.product([0, c.f], ["an old copy", "a back-up"]))
    for number, (count, state) in zip(c.rounds(0.5), ways):
        volume, absent = f"doomed{number}", random.sample(c.servers, count)
        c.create(volume, size=MIB)
        old = c.holder(volume)
        is_deleted = delete_and_forget(c, old, state, absent, purges)
        c.start("manager", *absent)

        promise, claim = "P56" if state == "an old copy" else "P55", f"a deletion without {absent}, and then {state}"
        c.verdict("P22", is_deleted, f"{claim}: the command succeeds")
        if c.soon(lambda: is_recovering(c), 10):
            resume(c, promise, claim)
        c.heal()
        if not must_stay_deleted(c, promise, claim, old):
            break

        # The judge knows the new volume by another name.
        c.do("volume", "create", volume, "--size", MIB, "--code", c.code)
        c.declare(f"{volume}-again", size=MIB)
        c.attached.append(c.give(volume, "g0", "exclusive")._replace(volume=f"{volume}-again"))
        del c.attached[-2]
        c.must_end(promise, f"{claim}: a new volume of that name works, and so do the others")
    return "P55 P56"


def deletions_to_the_trash(c):
    return deletions(c, purges=False)


def unheard_deletion(c, purges=True):
    """Only one server hears of a deletion, and it is away when an old copy of the manager returns and is used."""
    c.set_up(c.n)
    c.create("plain")
    c.create("doomed", size=MIB)
    old, (witness, *absent) = c.holder("doomed"), c.servers
    is_deleted = delete_and_forget(c, old, "an old copy", absent, purges)
    c.crash(witness)
    c.start("manager", *absent)
    is_grown = c.soon(lambda: not c.attempt("volume", "resize", "doomed", "--size", 2 * MIB).returncode, 15)
    is_opened = c.soon(lambda: attempt(old, WRITE, 0, 4096), 10)
    c.say(f"without the witness, the volume is grown: {is_grown}, and written: {is_opened}")

    c.start(witness)
    if c.soon(lambda: is_recovering(c), 10):
        resume(c, "P56", "the witness is back")
    c.heal()
    if is_deleted:
        must_stay_deleted(c, "P56", "a deletion that one server had heard of was acknowledged", old)
    else:
        c.verdict("P56", True, "a deletion that one server had heard of was not acknowledged")
    c.must_end("P56", "another volume works")


def unheard_deletion_to_the_trash(c):
    unheard_deletion(c, purges=False)


def force_on(c):
    """Resumes a recovering manager without the servers that are away."""
    if c.soon(lambda: is_recovering(c), 15):
        time.sleep(5)
        c.say("forced on:", c.attempt("manager", "resume", "--force", "--manager-key", "manager/manager.key", "--wait", 3).stderr or "yes")


def resume_if_recovering(c, promise, claim):
    if c.soon(lambda: is_recovering(c), 10):
        resume(c, promise, claim)
    c.heal()


def lost_deletions(c):
    """Only f servers hear of a deletion. It is lost with its manager, the command fails, and the holder goes on writing.

    The witnesses then return, either to a whole cluster or while 2f others are down and the admin forces the recovery on.
    """
    c.is_relayed = True
    c.set_up(c.n)
    c.create("plain")
    for is_forced, state in itertools.product([False, True], ["an old copy", "a back-up"]):
        c.create(volume := f"doomed{next(c.numbers)}", size=MIB)
        holder, order = c.holder(volume), random.sample(c.servers, c.n)
        witnesses, others = order[: c.f], order[c.f :]
        c.heal()
        c.copy_disks(["manager"]) if state == "an old copy" else back_up(c)

        with ThreadPoolExecutor(1) as pool:
            with c.dead(*others), c.cut(["manager"], ["g0"], both_ways=False):
                command = pool.submit(c.attempt, "volume", "delete", volume, "--force", "--purge", "--wait", 30)
                time.sleep(3)
                c.crash(*witnesses)
                lose_state(c, "manager/old" if state == "an old copy" else None)
                # What the relay has held back from the holder is lost.
                with c.dead("manager-relay"):
                    if state == "a back-up":
                        restore(c)
                c.start("manager")
            force_on(c)
        said = command.result().stderr.strip()
        promise, claim = "P56" if state == "an old copy" else "P55", f"only {witnesses} hear of a deletion, and the manager returns on {state}"
        c.verdict(promise, command.result().returncode, f"{claim}: the command does not succeed: {said!r}")
        if c.must_end(promise, f"{claim}; the holder writes", c.pieces([holder], WRITE)):
            break

        absent = others[: 2 * c.f * is_forced]
        c.crash(*absent)
        c.start(*witnesses)
        if is_forced:
            force_on(c)
        c.start(*absent)
        resume_if_recovering(c, promise, "the witnesses are back")
        claim += f"; the witnesses are back{', and it is forced on' * is_forced}"
        is_listed = volume in [each["name"] for each in c.ask("volume", "list")]
        c.verdict(promise, is_listed, f"{claim}: the volume is still there")
        if not is_listed or c.must_end(promise, f"{claim}; the holder reads what it has written since"):
            c.retire(holder)
    c.must_end("P55 P56", "the other volumes work")
    return "P55 P56"


def replaced_witness(c):
    """Just m servers confirm a deletion. One of them is replaced, and another returns on an old disk. An old copy of the manager is
    forced on while it hears none of the correct witnesses, and again when only the replaced one is still away."""
    c.is_relayed = True
    c.set_up(c.n)
    # The first volume's groups are the first to move.
    c.create("doomed", size=MIB)
    c.create("plain")
    old = c.holder("doomed")
    forgetful, leaver, *witnesses = c.servers[: c.m]
    absent = c.servers[c.m :]
    c.faulty.add(forgetful)
    c.heal()
    c.copy_disks(["manager", forgetful])

    c.retire(old)
    # No move begins beside 2f servers that are known to be down, so they are only paused at first.
    c.pause(*absent)
    c.do("volume", "delete", "doomed", "--force", "--purge")
    c.join("server", "joiner")
    c.soon(lambda: not c.attempt("server", "drain", leaver, "--no-wait").returncode)
    if not c.soon(lambda: f'from="{leaver}" to="joiner"' in (c.directory / "manager.log").read_text()):
        raise Broken("the witness is not replaced")
    time.sleep(2)

    c.crash("joiner", leaver, *witnesses, *absent)
    lose_state(c, "manager/old")
    c.spoil_disks([forgetful], "old")
    # A new member has nothing that it must keep.
    shutil.rmtree(c.disk("joiner"))
    with c.cut([leaver, *witnesses], ["manager"]):
        c.start("manager", "joiner", *absent, leaver, *witnesses)
        force_on(c)
        time.sleep(10)
        c.crash(leaver)
    force_on(c)
    claim = "a witness of a confirmed deletion is replaced, and an old copy is forced on"
    must_stay_deleted(c, "P56", f"{claim} without it", old)
    c.start(leaver)
    resume_if_recovering(c, "P56", claim)
    must_stay_deleted(c, "P56", f"{claim}; it is back", old)
    c.must_end("P56", "another volume works")


def interrupted_recovery(c):
    """A restored manager is stopped before `resume`, since the first is back. When that is lost, it is started again."""
    c.set_up(2 * c.n)
    c.create("plain", size=64 * MIB, fill=0)
    c.create("other", size=MIB)
    back_up(c)

    c.kill("manager")
    c.disk("manager").rename(c.directory / "first")
    restore(c)
    c.start("manager")
    c.soon(lambda: c.status().get("servers", {}).get("up") == len(c.servers))
    time.sleep(5)
    c.stop("manager")
    c.disk("manager").rename(c.directory / "second")
    (c.directory / "first").rename(c.disk("manager"))
    c.start("manager")
    resume(c, "P56", "the first manager is back after a restored one has run")

    # One piece in each extent.
    pieces = lambda *command: c.pieces([c.holder("plain")], *command)[::16]
    c.must_end("P7", "the volume is written", pieces(WRITE))
    for name in c.servers[: c.n]:
        c.do("server", "drain", name)
    c.heal()
    c.do("volume", "resize", "other", "--size", 2 * MIB)

    # A new address makes a manager sign the records of that server's groups again.
    with c.dead("s0"):
        c.config("s0").write_text(c.config("s0").read_text().replace(c.addresses["s0"], c.address()))
    time.sleep(1)
    lose_state(c, "second")
    c.start("manager")
    c.soon(lambda: c.status().get("servers", {}).get("up") == len(c.servers))
    c.do("manager", "resume", "--wait", PATIENCE_SECONDS)
    time.sleep(5)
    c.hand_over("plain")
    c.must_end("P55", "the second manager has resumed, long after its recovery began", pieces())
    return "P55"


def forgotten_sharer(c):
    """An old copy does not know of a sharer, which stays away from it. All servers have restarted. The volume is detached."""
    c.is_relayed = True
    c.set_up(c.n)
    c.do("volume", "create", "shared", "--size", MIB, "--code", c.code)
    c.declare("shared", access="shared", size=MIB)
    copy_state(c, "copy")
    sharer = c.give("shared", "g0", "shared")
    c.must_end("P7", "the sharer writes", c.pieces([sharer], WRITE))
    c.must_end("P7", "and reads")

    with c.cut(["g0"], ["manager"]):
        lose_state(c, "copy")
        c.crash(*c.servers)
        c.start("manager", *c.servers)
        if c.soon(lambda: is_recovering(c), 10):
            c.do("manager", "resume", "--wait", PATIENCE_SECONDS)
        c.retire(sharer)
        c.do("volume", "detach", "shared")
        c.heal()
        writes = set(c.some_writes([sharer], 8))
        taken = len(writes) - len(c.hung(writes, patience=10))
        c.verdict("P56 P39", not taken, f"after `volume detach`, {taken} of the sharer's {len(writes)} writes succeed")
        c.must_end("P56", "another host reads the volume", c.pieces([c.give("shared", "g1", "read-only")]))
