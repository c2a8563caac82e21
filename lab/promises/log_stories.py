"""Stories that aim at the steps of the protocol: commits, cleaning, changes of log, closes, admission and fence checks."""

# These scripts find each other through `sys.path`, which mypy does not follow.
# mypy: disable-error-code="import-not-found, attr-defined"

import asyncio
import itertools
import json
import random
import time
from collections import Counter
from collections.abc import Callable
from contextlib import AbstractContextManager, ExitStack
from signal import SIGTERM
from statistics import mean

import faults
import judge
import record
from cluster import Broken
from guest import READ, WRITE, Attachment, Guest
from rig import MIB, Rig, gateway_of
from stories import HEAVY, LIES, held_alone, other_gateway

SMALL_DISK = f"cache_bytes = {MIB}\ncapacity_bytes = {128 * MIB}\n"
# A load that gets no answer for so long has paused. It is ten times what a gateway here waits for room.
PAUSE_SECONDS = 10
# How long the requests or the answers of one round get to pass the relays.
FLIGHT_SECONDS = 0.25
MAX_ROUNDS = 40
# A write that a close interrupts looks its fate up in the new index, and begins again. The most that was measured is 11.
ROUNDS_AT_A_CLOSE = 12
# PROTOCOL.md has a shared log closed once it has had entries for so long.
SHARED_LOG_SECONDS = 30
# A close and the next log take two generations or three.
MAX_GENERATIONS_PER_CLOSE = 3
COLD_READ_ROUNDS = 2
MAX_EXTRA_ROUNDS = 15


def may_lie(c: Rig, names: list[str]) -> list[str]:
    c.faulty |= set(names)
    for name in names:
        faults.lie(c, name, "honest")
    return names


# Records that are cut short


def hold_a_step(c: Rig, gateway: str) -> tuple[str, AbstractContextManager[None]]:
    """Holds back one of the messages by which a commit becomes a signed record."""
    some = random.sample(c.servers, random.randint(c.f + 1, len(c.servers) - 1))
    steps = {
        f"the requests to {some}": ([gateway], some),
        f"the votes of {some}": (some, [gateway]),
        "the petition": ([gateway], ["manager"]),
        f"the proposal to {some}": (["manager"], some),
        "the answers to the proposal": (c.servers, ["manager"]),
        "the signed record": (["manager"], [gateway]),
    }
    step = random.choice(list(steps))
    return step, c.cut(*steps[step], both_ways=False)


def cut_records(c: Rig, counter: str, provoke: Callable[[], object], **load: object) -> str:
    """Beside f liars, `provoke` has the holder begin a record, of which one step is held back. Nodes then crash, and the volume may change
    hands. What a deposed holder had sent arrives only after its heir has read and written. The metric `counter` counts such records."""
    liars = may_lie(c, c.servers[: c.f])
    made = Counter[int]()

    def has_missed_its_aim(_: int) -> bool:
        for name in c.gateways:
            made[c.processes[name].pid] = c.metric(name, counter)
        return not made.total()

    # A gateway that crashes forgets its count, and a few rounds may all crash it.
    for _ in itertools.chain(c.rounds(), itertools.takewhile(has_missed_its_aim, range(MAX_EXTRA_ROUNDS))):
        old, lie = c.holder("plain"), random.choice(["honest", random.choice(LIES)])
        gateway = gateway_of(old)
        step, cut = hold_a_step(c, gateway)
        victims = random.choice([[], [gateway], ["manager"], [gateway, "manager"], [gateway, *c.servers[c.f :], "manager"]])
        changes_hands = random.random() < 0.5
        claim = f"beside `{lie}`, {step} is late, {victims} crash, and the volume {'changes hands' if changes_hands else 'stays'}"

        with c.lying(liars, lie), ExitStack() as delay:
            guest = c.load([old], **{**HEAVY, "depth": 8, **load}, reconnects=False)
            time.sleep(random.uniform(0.5, 2))
            made[c.processes[gateway].pid] = c.metric(gateway, counter)
            delay.enter_context(cut)
            provoke()
            time.sleep(random.uniform(0.5, 3))
            c.crash(*victims)
            c.signal(SIGTERM, guest)
            c.start(*victims)
            if "proposal" in step or not changes_hands:
                delay.close()
            if changes_hands:
                c.hand_over("plain")
            hung = c.must_end("P9", claim)
            delay.close()
            time.sleep(0.5)
            hung = hung or c.must_end("P9", f"{claim}; all has arrived")
        c.unload(guest)
        c.heal()
        if hung:
            break

    made |= Counter({c.processes[name].pid: c.metric(name, counter) for name in c.gateways})
    c.say(f"{counter}: {made.total():.0f}")
    if not made.total():
        raise Broken(f"{counter} stayed 0, so the story has missed its aim")
    return "P39 P40 P45"


def set_up_for_records(c: Rig) -> None:
    c.is_relayed = True
    c.set_up(c.n + 1, store=lambda _: SMALL_DISK)
    c.create("plain")


def cut_commits(c: Rig) -> str:
    set_up_for_records(c)
    rewrite = lambda: c.hung(c.pieces(c.attached, WRITE, end=0.75), patience=0.5)
    return cut_records(c, "gateway_commits_total", rewrite, most=256, mix="all")


def cut_cleanings(c: Rig) -> str:
    """The data take two thirds of the disks, so small overwrites keep the cleaner busy."""
    c.is_relayed = True
    c.set_up(c.n, store=lambda _: f"cache_bytes = {MIB}\ncapacity_bytes = {32 * MIB}\n")
    c.create("plain", size=64 * MIB, fill=1)
    return cut_records(c, "gateway_cleanings_total", lambda: None, share=1)


def cut_restarts(c: Rig) -> str:
    """The volumes of a server that has restarted commit."""
    set_up_for_records(c)

    def restart_servers() -> None:
        with c.dead(*random.sample(c.servers[c.f :], 2)):
            pass

    return cut_records(c, "gateway_commits_total", restart_servers, most=256)


def cut_seat_changes(c: Rig) -> str:
    """A server that is drained gives up its seats in logs."""
    set_up_for_records(c)

    def drain_a_server() -> None:
        for name in c.servers:
            c.attempt("server", "drain", name, "--cancel")
        c.attempt("server", "drain", random.choice(c.servers[c.f :]), "--no-wait")

    return cut_records(c, "gateway_seat_changes_total", drain_a_server, most=256)


def cut_log_changes(c: Rig) -> str:
    """A log that has two members in one failure domain is retired."""
    set_up_for_records(c)

    def move_a_server() -> None:
        for name in c.servers:
            c.attempt("server", "move", name, "--domain", f"rack-{name}")
        moved, other = random.sample(c.servers[c.f :], 2)
        c.attempt("server", "move", moved, "--domain", f"rack-{other}")

    return cut_records(c, "gateway_new_logs_total", move_a_server, most=256)


def cut_closes(c: Rig) -> str:
    """A gateway that restarts closes its own log, so here it is the closer that is cut short."""
    set_up_for_records(c)

    def restart_gateway() -> None:
        with c.dead(gateway_of(c.holder("plain"))):
            pass

    return cut_records(c, "gateway_closes_total", restart_gateway, most=256)


# What a log's members may say


def admissions(c: Rig) -> str:
    """Writes are acknowledged by just a quorum, and their holder dies. f of that quorum return without them, which the manager may have
    no way to tell. f others are late for the close, which so hears of the writes from as few members as can be."""
    c.is_relayed = True
    c.set_up(c.n)
    c.create("plain", size=2 * MIB)
    may_lie(c, c.servers)

    for _, (how, is_unheard) in zip(c.rounds(), itertools.cycle(itertools.product(["old", "empty"], [True, False]))):
        order = random.sample(c.servers, c.n)
        forgetful, skipped, late = (order[index * c.f : (index + 1) * c.f] for index in range(3))
        restarted = [gateway_of(c.holder("plain")), *random.choice([[], ["manager"], [*order[3 * c.f :], "manager"]])]
        with c.cut(forgetful * is_unheard, ["manager"]), c.lying(skipped, "silent"):
            c.copy_disks(forgetful)
            c.hung(c.some_writes(c.attached) + c.pieces(c.attached, WRITE, 0.5, 0.75), patience=3)
            c.crash(*restarted)
            # What the relay has held back from the manager is lost.
            with c.dead("manager-relay"):
                c.spoil_disks(forgetful, how)

        with c.paused(*late):
            c.start(*restarted)
            # Beside faulty servers and silent ones there may be no quorum, so a read may wait.
            c.hung(c.pieces(c.attached), patience=random.choice([1, 10]))
        claim = f"{skipped} missed writes, {forgetful} are back with {how} disks, {restarted} restarted, and {late} were late"
        if c.must_end("P9 P11", claim):
            break
        c.heal()
    return "P11 P45"


def false_acknowledgements(c: Rig) -> str:
    """f servers acknowledge what they drop. They stop that, and at once f others lie to the dead holder's heir. All members answer."""
    c.set_up(c.n)
    c.create("plain", size=2 * MIB)
    may_lie(c, c.servers)

    for _, lie in zip(c.rounds(0.5), itertools.cycle(["zeros", "stale", "corrupt", "invent"])):
        order = random.sample(c.servers, c.n)
        first, second, gateway = order[: c.f], order[-c.f :], gateway_of(c.holder("plain"))
        with c.lying(first, "forget"):
            c.must_end("P7", f"{first} are `forget`", c.some_writes(c.attached) + c.pieces(c.attached, WRITE, 0.5, 0.75))
            time.sleep(0.3)
            c.crash(gateway)
        with c.lying(second, lie):
            c.hand_over("plain")
            hung = c.must_end("P1", f"{first} acknowledged falsely, and then {second} are `{lie}`", c.pieces(c.attached))
        c.start(gateway)
        c.heal()
        if hung:
            break
    return "P40"


def deposed_holders(c: Rig) -> str:
    """A holder loses its volume, and hears only from f liars that ignore the fence and from f servers that have not seen it."""
    c.is_relayed = True
    c.set_up(c.n)
    c.create("plain", size=2 * MIB)
    liars = may_lie(c, c.servers[: c.f])

    for _ in c.rounds(0.5):
        old, heir = c.holder("plain"), other_gateway(c, "plain")
        unaware = random.sample(c.servers[c.f :], c.f)
        aware = [name for name in c.servers[c.f :] if name not in unaware]
        # The holder has these writes in its memory, and needs no server to read them.
        c.must_end("P7", "the holder writes", writes := c.some_writes([old]))
        reads = [(old, READ, *write[2:]) for write in writes]
        with c.cut([gateway_of(old), *unaware], [*aware, heir, "manager"]), c.cut(unaware, liars):
            with c.cut([gateway_of(old)], liars):
                c.hand_over("plain")
                hung = c.must_end("P9", "its heir overwrites them", [(c.holder("plain"), *write[1:]) for write in writes])
                for name in liars:
                    faults.lie(c, name, "stale")
            for promises, calls in ("P6 P44", set(reads)), ("P6 P39", set(writes)):
                answered = len(calls) - len(c.hung(calls, patience=3, width=len(calls)))
                c.verdict(promises, not answered, f"{answered} of a deposed holder's {len(calls)} calls succeed")
        may_lie(c, liars)
        c.heal()
        if hung or c.must_end("P22", "the cuts have ended"):
            break
    if "stale: lied about confirm" not in (c.directory / "s0-proxy.log").read_text():
        raise Broken("no liar has called a fenced log open, so the story has missed its aim")
    return "P39 P40 P44"


# No manager


def without_manager(c: Rig) -> str:
    """Guests write until their quotas and logs are used up. They must then pause, with no error, and go on once a manager runs."""
    c.set_up(c.n, gateway_settings="wait_for_room_seconds = 1\n", store=lambda _: SMALL_DISK)
    c.create("plain")
    c.create("thin", size=64 * MIB, fill=0.125)
    c.create("shared", access="shared", size=32 * MIB, fill=1 / 128)
    c.heal()

    began = time.monotonic()
    with c.dead("manager"):
        c.must_end("P43", "no manager runs", c.pieces(c.attached) + c.some_writes(c.sole_writers()) + c.some_writes(c.sharers(), 4))
        load = c.load(**{**HEAVY, "depth": 8, "most": 256}, reconnects=False)
        recorded = lambda: sum(file.stat().st_size for file in c.history.glob(f"calls-{c.processes[load].pid}-*"))

        def has_paused() -> bool:
            before = recorded()
            return not c.soon(lambda: recorded() > before, PAUSE_SECONDS)

        if not c.soon(has_paused, 600):
            raise Broken("the load does not outlast the quotas")
        written = Counter[str]()
        for call in judge.read(c.history)[0]:
            written[call.volume] += call.count * (call.start > began and (call.kind, call.outcome) == ("write", "ok"))
        c.say("blocks written before the pause:", dict(written))
        c.must_end("P43", "the writes wait for a manager, and reads go on", c.pieces(c.attached))
        with c.dead(*c.servers[: c.f]):
            pass
        c.must_end("P43", "also after f servers have restarted", c.pieces(c.attached))

    c.verdict("P43", c.unload(load), "the writes that had paused end once a manager runs")
    outcomes = Counter(call.outcome for call in judge.read(c.history)[0])
    c.verdict("P43", set(outcomes) == {"ok"}, f"no call has failed or lost its connection: {dict(outcomes)}")
    c.must_end("P43", "and every block can be written", c.pieces(c.attached, WRITE, end=0.75))
    c.heal()

    load = c.load(reconnects=False)
    with c.dead("manager"):
        with c.dead(*c.servers):
            pass
        time.sleep(PAUSE_SECONDS)
    c.verdict("P43", c.unload(load), "calls that waited for servers to be admitted end once a manager runs")
    c.must_end("P43", "and every block reads")
    return "P43"


def hot_blocks(c: Rig) -> str:
    """With no manager, two sharers overwrite the same blocks with many times what their log holds."""
    c.set_up(c.n)
    c.create("shared", access="shared", fill=1 / 32)
    writes, times = [(each, WRITE, 0, 16) for each in c.attached], 200
    with c.dead("manager"):
        has_hung = any(c.hung([*writes, *((each, READ, 0, 16) for each in c.attached)]) for _ in range(times))
        c.verdict("P12 P43", not has_hung, f"each sharer overwrites the hot blocks {times} times")
        kept = lambda: sum(c.metric(name, "server_log_bytes") for name in c.servers)
        c.verdict("P12", c.soon(lambda: kept() < MIB), f"the log keeps {kept():.0f} bytes of those 25 MiB")
    return "P12"


# Overload


def slow_links(c: Rig, lie: str | None = None) -> None:
    """Guests ask for more at once than the links carry in many seconds. No link stops, so answers must keep coming."""
    c.is_relayed = True
    c.set_up(c.n)
    for number in range(4):
        c.create(f"v{number}", size=48 * MIB, fill=1)
    with c.dead("g0"):
        pass
    c.heal()
    for name in may_lie(c, c.servers[: c.f]) if lie else []:
        c.say(name, "is", lie)
        faults.lie(c, name, lie)

    for sender, receiver in itertools.permutations(["g0", *c.servers], 2):
        (c.directory / "cuts" / f"{sender}-{receiver}.slow").touch()
    for kind, command in ("reads", READ), ("writes", WRITE):
        calls, began = c.pieces(c.attached, command), time.monotonic()
        hung = c.hung(calls, width=len(calls))
        if not c.verdict("P7", not hung, f"on slow links, {len(hung)} of {len(calls)} {kind} hang ({time.monotonic() - began:.0f} s)"):
            break


def slow_links_and_liars(c: Rig) -> None:
    slow_links(c, random.choice(["silent", "stutter", "corrupt"]))


# Rounds


def count_rounds(c: Rig, attachment: Attachment, *call: int) -> int:
    """Lets requests and answers pass in turn, and never both at once. So no request of a round can follow from one of its answers."""
    gateway = [gateway_of(attachment)]

    async def count(client: Guest) -> int:
        link = await client.connect()
        with ExitStack() as requests, ExitStack() as answers:
            answer = asyncio.create_task(client.call(link, *call))
            rounds = 0
            while not answer.done() and rounds < MAX_ROUNDS:
                rounds += 1
                answers.enter_context(c.cut(c.servers, gateway, both_ways=False))
                requests.close()
                await asyncio.sleep(FLIGHT_SECONDS)
                requests.enter_context(c.cut(gateway, c.servers, both_ways=False))
                answers.close()
                await asyncio.wait([answer], timeout=FLIGHT_SECONDS)
        await answer
        link.close()
        return rounds

    with record.open_log(c.history) as log:
        return asyncio.run(count(Guest(log, attachment)))


def round_trips(c: Rig) -> None:
    """A round takes half a second here, so the periodic close of a shared log meets one call in forty, and not one in many thousands.
    Such a write has a limit of its own, and another is counted in its place. A close makes a new index, so the reads that follow have the limit
    of a cold one, and are repeated until they find it warm. Closes may come no more often than is documented."""
    c.is_relayed = True
    c.set_up(c.n)
    c.create("plain", size=64 * MIB, fill=1)
    c.create("shared", access="shared", size=256 * MIB, fill=0)
    eight = lambda pieces: pieces[:: len(pieces) // 8]
    with held_alone(c, "shared") as filler:
        c.must_end("P7", "the shared volume gets data", eight(c.pieces([filler], WRITE)))
    holder, sharer, _ = c.attached

    generation = lambda: int(json.loads(c.do("volume", "show", "shared", "--json"))["generation"])

    def rounds_without_close(claim: str, attachment: Attachment, *call: int) -> int | None:
        rounds = count_rounds(c, attachment, *call)
        generations.append(generation())
        if attachment == holder or call[0] == READ or generations[-1] == generations[-2]:
            return rounds
        c.verdict("P14", rounds <= ROUNDS_AT_A_CLOSE, f"one of {claim} meets a close, and takes {rounds} rounds")
        return None

    def must_take(most: int, claim: str, attachment: Attachment, command: int, count: int) -> None:
        calls = [(attachment, command, first, count) for _, _, first, _ in eight(c.pieces([attachment]))]
        for _ in range(5):
            rounds = [rounds_without_close(claim, *call) or count_rounds(c, *call) for call in calls]
            # The last batch of reads has warmed the index for this one, unless a close has met either.
            has_met_close = len(set(generations[-2 * len(calls) - 1 :])) > 1
            if attachment == holder or most >= COLD_READ_ROUNDS or not has_met_close:
                c.verdict("P14", mean(rounds) < most + 0.5, f"{claim} take {rounds} rounds")
                return
            c.verdict("P14", mean(rounds) < COLD_READ_ROUNDS + 0.5, f"{claim} take {rounds} rounds around a close")
        c.verdict("P14", False, f"{claim} never find a warm index")

    # The gateway is to have neither data nor index in its memory.
    with c.dead("g0"):
        pass
    began = time.monotonic()
    c.must_end("P45", "the gateway has restarted", [(each, WRITE, 1, 1) for each in c.attached])
    c.heal()
    logs_used = lambda: int(c.metric(gateway_of(sharer), "gateway_shared_logs_total"))
    first_log, generations = logs_used(), [generation()]
    for who, attachment in ("a holder's", holder), ("a sharer's", sharer):
        must_take(COLD_READ_ROUNDS, f"{who} reads with a cold index", attachment, READ, 1)
        for size, count in ("small", 1), ("large", 64):
            must_take(1, f"{who} {size} reads", attachment, READ, count)
        for size, count in ("small", 1), ("large", 64):
            must_take(2, f"{who} {size} writes", attachment, WRITE, count)

    def write_until_a_close(size: str, count: int) -> None:
        if not c.soon(lambda: not rounds_without_close(f"a sharer's {size} writes", sharer, WRITE, 0, count), 3 * SHARED_LOG_SECONDS):
            raise Broken("no write has met a close, so the story has missed its aim")

    write_until_a_close("small", 1)
    write_until_a_close("large", 64)
    closes, seconds = logs_used() - first_log, time.monotonic() - began
    c.verdict("P14", 2 <= closes <= seconds / SHARED_LOG_SECONDS, f"the shared log was closed {closes} times in {seconds:.0f} s")

    # A sharer that idles misses logs, but the volume's generations miss none. This write uses the log that follows the last close.
    c.must_end("P14", "the closes are over", [(sharer, WRITE, 0, 1)])
    logs, passed = logs_used() - first_log, generations[-1] - generations[0]
    c.verdict("P14", passed <= MAX_GENERATIONS_PER_CLOSE * logs, f"{passed} generations have passed for {logs} logs")
