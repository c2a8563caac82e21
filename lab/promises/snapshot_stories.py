"""Stories of snapshots, clones, rollbacks and differences. A clone or a copy of the volume `v` is named `v.SOMETHING`."""

# mypy: disable-error-code="import-not-found, attr-defined"

import asyncio
import itertools
import json
import random
import shutil
import struct
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from statistics import median
from typing import TypeVar

import judge
import record
import snapshot_judge
from cluster import Broken
from guest import READ, WRITE, Link
from log_stories import may_lie
from manager_stories import back_up, lose_state, restore, resume
from nbd import Refused
from rig import MIB, PATIENCE_SECONDS, REPAIR_SECONDS, Rig, gateway_of
from stories import HEAVY, LIES, attempt, blow, give_up, usual_volumes

Result = TypeVar("Result")

HOLDERS_LIES = ["inconsistent-fragments", "junk-seals", "bad-certificates", "malformed-index", "misdeeds"]
HOLDERS_LIES += ["hoard-segments", "flood-segments", "commit-loop", "close-loop"]
# Each write follows another's answer at once, so a snapshot that is not of one moment shows.
CHAINED = {**HEAVY, "depth": 2}
MANY_CLONES = 200


# Steps


def set_up(c: Rig, spares: int = 0, disk_mib: int = 0, wait_for_room_seconds: int = 0) -> None:
    c.violations = snapshot_judge.violations
    store = f"cache_bytes = {MIB}\n" + f"capacity_bytes = {disk_mib * MIB}\n" * bool(disk_mib)
    settings = f"wait_for_room_seconds = {wait_for_room_seconds}\n" * bool(wait_for_room_seconds)
    c.set_up(c.n + spares, gateway_settings=settings, store=lambda _: store)


def insist(c: Rig, promises: str, *words: object) -> None:
    """Runs a command, and runs it again for as long as SCRIPTING.md says to."""
    began, codes = time.monotonic(), []
    while (result := c.attempt(*words, "--json")).returncode not in (0, 3):
        codes.append(json.loads(result.stdout)["error"]["code"])
        if codes[-1] not in ("unconfirmed", "unavailable", "unreachable") or time.monotonic() > began + PATIENCE_SECONDS:
            break
        time.sleep(0.2)
    claim = f"`{' '.join(map(str, words))}` succeeds ({time.monotonic() - began:.1f} s) {' '.join(sorted(set(codes)))}"
    if not c.verdict(promises, result.returncode in (0, 3), claim):
        raise Broken(f"{result.stderr} {c.status()['reasons']}")


def take(c: Rig, volume: str) -> str:
    name, asked = f"{volume}@s{next(c.numbers)}", time.monotonic()
    insist(c, "P118", "snap", "create", name, "--wait", PATIENCE_SECONDS)
    note_snapshot(c, name, asked)
    return name


def note_snapshot(c: Rig, name: str, asked: float) -> None:
    record.mark(c.history, "snapshot", name, asked)
    c.volumes[name] = c.volumes[volume_of(name)]


def note_origin(c: Rig, volume: str, snapshot: str, promises: str) -> None:
    c.declare(volume, *c.volumes[snapshot])
    record.mark(c.history, "origin", volume, snapshot, promises)


def volume_of(snapshot: str) -> str:
    return snapshot.split("@")[0]


def clone(c: Rig, snapshot: str, promises: str = "P120") -> str:
    name = f"{volume_of(snapshot).split('.')[0]}.c{next(c.numbers)}"
    insist(c, "P120", "volume", "clone", snapshot, name)
    note_origin(c, name, snapshot, promises)
    return name


def roll_back(c: Rig, snapshot: str, promises: str = "P122") -> None:
    insist(c, "P122", "snap", "rollback", snapshot, "--wait", PATIENCE_SECONDS)
    note_origin(c, volume_of(snapshot), snapshot, promises)


def attach(c: Rig, volume: str) -> None:
    access = c.volumes[volume][2]
    for gateway in random.sample(c.gateways, 1 + (access == "shared")):
        c.give(volume, gateway, access, "--wait", PATIENCE_SECONDS)


def detach(c: Rig, volume: str) -> None:
    for each in [each for each in c.attached if each.volume == volume]:
        c.detach(each)


def must_read(c: Rig, promises: str, claim: str, snapshots: Iterable[str]) -> None:
    """Reads these snapshots whole, each through a new attachment, and also all that is attached."""
    unattached = sorted(set(snapshots) - {each.volume for each in c.attached})
    readers = [c.give(name, random.choice(c.gateways), "read-only", "--wait", PATIENCE_SECONDS) for name in unattached]
    if c.must_end(promises, claim, c.pieces(c.attached)):
        raise Broken("not all can be read")
    for reader in readers:
        c.detach(reader)


def amid_blows(c: Rig, *steps: Callable[[], Result]) -> list[Result]:
    """Takes each step at a random moment of a passing fault of correct nodes, under heavy writing."""

    def later(step: Callable[[], Result], seconds: float) -> Result:
        time.sleep(seconds)
        return step()

    with ThreadPoolExecutor(len(steps) + 1) as pool:
        results = [pool.submit(later, step, random.uniform(0.3, 1.2)) for step in steps]
        c.say(blow(c, [name for name in c.nodes() if name not in c.faulty]))
        return [result.result() for result in results]


def lose_every_disk(c: Rig) -> None:
    """Afterwards, every fragment is one that a rebuild has made."""
    for first in range(0, len(c.servers), c.f):
        c.heal()
        c.spoil_disks(c.servers[first : first + c.f], "empty")
    c.heal()


def lies() -> Iterator[str]:
    return itertools.cycle(random.sample(LIES, len(LIES)))


# Snapshots


def snapshots(c: Rig) -> str:
    """Beside f liars, snapshots of held and shared volumes are taken under load, with no further fault and amid crashes."""
    c.is_relayed = True
    set_up(c)
    usual_volumes(c)
    volumes, liars = list(c.volumes), may_lie(c, c.servers[: c.f])
    first = take(c, "plain")
    reader = c.give(first, "g1", "read-only")
    c.verdict("P117", not attempt(reader, WRITE, 0, 4096), "a snapshot takes no write")

    kept = list[str]()
    for _, lie in zip(c.rounds(), lies()):
        with c.lying(liars, lie):
            load = c.load(**CHAINED)
            time.sleep(0.5)
            random.shuffle(kept)
            doomed, kept = kept[6:], kept[:6] + [take(c, volume) for volume in volumes]
            deletions = [partial(insist, c, "P123", "snap", "rm", name) for name in doomed]
            kept += filter(None, amid_blows(c, *(partial(take, c, volume) for volume in volumes * 2), *deletions))
            c.verdict("P22", c.unload(load), "the load's calls end")
            must_read(c, "P117 P9", f"{len(kept)} snapshots are read beside `{lie}`", kept)
        c.heal()

    lose_every_disk(c)
    must_read(c, "P117 P11", "every disk has been lost in turn", kept)

    readers = [c.give(name, random.choice(c.gateways), "read-only") for name in kept]
    with c.dead("manager", *random.sample(c.servers, 2 * c.f)):
        c.must_end("P130", "snapshots are read without the manager and 2f servers", c.pieces(readers))
    c.heal()
    load = c.load(**CHAINED)
    for each in readers:
        c.retire(each)
        insist(c, "P130", "snap", "rm", each.volume, "--force")
    c.verdict("P130", c.unload(load), "the calls of their readers end when they are deleted")
    return "P115 P116 P117"


def snapshots_of_the_dead(c: Rig) -> str:
    """A gateway fails amid its writes, and stays so while snapshots are taken. It then returns, or its volume goes to another."""
    c.is_relayed = True
    set_up(c)
    c.create("plain")
    c.create("shared", access="shared")
    liars, kept = may_lie(c, c.servers[: c.f]), list[str]()

    for _, lie, fault in zip(c.rounds(), lies(), itertools.cycle([c.dead, c.paused, c.isolated])):
        with c.lying(liars, lie):
            load = c.load(**{**HEAVY, "depth": 8}, reconnects=False)
            time.sleep(random.uniform(0.5, 1.5))
            with fault(gateway_of(c.holder("plain"))):
                kept += [take(c, "shared"), take(c, "plain")]
                if random.random() < 0.5:
                    c.hand_over("plain")
            c.unload(load)
            must_read(c, "P117 P9", f"the holder was {fault.__name__}, beside `{lie}`", kept[-5:])
            detach(c, "plain")
            kept.append(take(c, "plain"))
            attach(c, "plain")
        c.heal()
    must_read(c, "P117", "all are read again", kept)
    return "P115 P116 P117"


def raw_contents(c: Rig, name: str, gateway: str) -> list[int | None]:
    """A hash of each block, or None for an error. A liar's bytes are not the recorder's, so these reads are not recorded."""

    async def read(uri: str) -> list[int | None]:
        link = await Link.open(uri)
        answers = await asyncio.gather(*link.send([(READ, at, 4096, b"") for at in range(0, link.size, 4096)]), return_exceptions=True)
        link.close()
        return [None if isinstance(answer, Refused) else hash(answer) for answer in answers]

    uri = c.do("volume", "attach", name, "--node", gateway, "--mode", "read-only" if "@" in name else "exclusive")
    contents = asyncio.run(asyncio.wait_for(read(uri), REPAIR_SECONDS))
    c.do("volume", "detach", name)
    return contents


def lying_holders(c: Rig, is_control: bool = False) -> str:
    """A liar, alone or with the keys of f servers, holds a volume that has a snapshot and a clone, or holds such a clone.
    Snapshots that are taken meanwhile may have any bytes, but always the same, also in their clones."""
    set_up(c)
    (c.directory / "keys").mkdir()
    for name in c.servers[: c.f]:
        shutil.copy(c.directory / name / "servers" / f"{name}.key", c.directory / "keys")
    c.faulty |= {*c.servers[: c.f], *(f"liar-{mode}" for mode in HOLDERS_LIES)}

    kept, spoiled = list[str](), dict[str, list[int | None]]()
    for mode in HOLDERS_LIES[: 1 if is_control else None]:
        c.create(mode, size=2 * MIB)
        kept.append(take(c, mode))
        attach(c, clone(c, kept[-1]))
        victim = random.choice([mode, clone(c, kept[-1])])
        detach(c, mode)
        load = c.load(depth=2, pause=0.05)
        flags = "--admin", c.admin, "--keys", "keys", "--volume", victim, "--seed", random.getrandbits(32), *random.choice([[], ["--league"]])
        with ThreadPoolExecutor() as pool:
            attack, names = pool.submit(partial(c.run, "stonework-lab", "lie-client", *flags, mode)), list[str]()
            while not names or not attack.done():
                time.sleep(1)
                names.append(f"{victim}@lie{len(names)}")
                insist(c, "P118", "snap", "create", names[-1], "--wait", PATIENCE_SECONDS)
        c.verdict("P5", not attack.result().returncode, f"no server agrees to what it must refuse of `{mode}` {attack.result().stderr[-300:]}")
        c.verdict("P10", c.unload(load), "the calls of the clones beside it end")
        spoiled |= {name: raw_contents(c, name, "g0") for name in names}
        must_read(c, "P117 P10", f"the holder of {victim} was `{mode}`", kept[-1:])

        c.do("volume", "detach", victim)
        if victim == mode:
            roll_back(c, kept[-1])
        else:
            insist(c, "P121", "volume", "flatten", victim)
        attach(c, mode)

    lose_every_disk(c)
    for number, (name, before) in enumerate(spoiled.items()):
        source = take(c, c.attached[0].volume) if is_control else name
        c.do("volume", "clone", source, f"copy{number}")
        is_same = before == raw_contents(c, name, "g1") == raw_contents(c, f"copy{number}", "g1")
        c.verdict("P5 P117", is_same, f"{name}, with {before.count(None)} invalid blocks, reads the same after rebuilds, and so does its clone")
    must_read(c, "P117 P122", "every disk has been lost in turn", kept)
    return "P115 P117 P120 P122"


# Clones


def clones(c: Rig) -> str:
    """Beside f liars and amid crashes, families of volumes are cloned, rolled back, flattened and deleted at random."""
    set_up(c)
    c.create("plain", size=2 * MIB)
    c.create("large", size=2 * MIB, block=65536)
    c.create("shared", size=2 * MIB, access="shared")
    volumes, liars, kept = list(c.volumes), may_lie(c, c.servers[: c.f]), list[str]()
    family = lambda name: volume_of(name).split(".")[0]
    depths = Counter[str]()

    def flatten(volume: str) -> None:
        insist(c, "P121", "volume", "flatten", volume, "--no-wait")
        is_flat = lambda: json.loads(c.attempt("volume", "show", volume, "--json").stdout).get("parent", True) is None
        c.verdict("P121", c.soon(is_flat, REPAIR_SECONDS), f"the flattening of {volume} ends")
        depths[volume] = 0

    for _, lie in zip(c.rounds(), lies()):
        with c.lying(liars, lie):
            kept += (taken := amid_blows(c, *(partial(take, c, volume) for volume in volumes)))
            depths.update({name: depths[volume_of(name)] for name in taken})
            must_read(c, "P120 P9", f"{len(volumes)} volumes and {len(kept)} snapshots are read beside `{lie}`", kept)

            sources = [name for name in random.sample(kept, 3) if depths[name] < 4]
            for source, name in zip(sources, [clone(c, source, "P120 P121") for source in sources]):
                depths[name] = depths[source] + 1
                volumes.append(name)
                attach(c, name)

            target = random.choice(kept)
            others = [volume for volume in volumes if volume != volume_of(target)]
            load = c.load(**CHAINED, reconnects=False)
            time.sleep(0.3)
            detach(c, volume_of(target))
            c.unload(load)
            amid_blows(c, partial(roll_back, c, target), *(partial(flatten, volume) for volume in random.sample(others, 2)))
            attach(c, volume_of(target))

            # The oldest go first, since those are the parents.
            doomed = [name for index, name in enumerate(volumes) if family(name) in map(family, volumes[index + 1 :])][: max(len(volumes) - 5, 0)]
            gone = [name for name in kept if volume_of(name) in doomed or random.random() < 0.3]
            amid_blows(c, *(partial(insist, c, "P120", "snap", "rm", name) for name in gone))
            for volume in doomed:
                detach(c, volume)
                insist(c, "P120", "volume", "delete", volume, "--purge")
            volumes, kept = [name for name in volumes if name not in doomed], [name for name in kept if name not in gone]
        c.heal()

    for number, lost in enumerate(c.servers[c.f :]):
        load = c.load(depth=2, pause=0.05)
        c.kill(lost)
        c.servers.remove(lost)
        give_up(c, lost, f"s{100 + number}")
        c.heal()
        c.verdict("P27", c.unload(load), f"{lost} is replaced under load")
    with c.dead(*liars):
        with c.dead(*c.gateways):
            pass
        must_read(c, "P120 P117", "none of the first servers is left", kept)
    return "P115 P116 P117 P120 P121 P122"


def clones_on_full_disks(c: Rig) -> str:
    """An overwrite of a block that a snapshot keeps needs new space, so here any write may be refused. None may hang."""
    set_up(c, disk_mib=48, wait_for_room_seconds=1)
    c.create("image", fill=1)
    image = take(c, "image")
    must_read(c, "P117", "the image is read", [image])
    first, second = clone(c, image), clone(c, image, "P120 P121")
    detach(c, "image")
    insist(c, "P120", "snap", "rm", image)
    insist(c, "P120", "volume", "delete", "image", "--purge")
    attach(c, first)
    attach(c, second)
    c.create("hog", size=24 * MIB, fill=1)
    for volume in "hog", first, second:
        record.mark(c.history, "new-from", volume, 0)
    rewrite = lambda *volumes: c.pieces(map(c.holder, volumes), WRITE)

    for _ in c.rounds(0.5):
        kept = [take(c, "hog")]
        while not c.hung(rewrite("hog"), at_stall=lambda: c.verdict("P35", False, f"writes hang: {c.status()['reasons']}"), width=32):
            kept.append(take(c, "hog"))
        c.say(f"the disks are full with {len(kept)} snapshots")

        load = c.load(mix="overwrites", depth=8, share=1, most=16, reconnects=False)
        time.sleep(2)
        victims = [*c.gateways, *random.sample([*c.servers, "manager"], random.choice([0, 2, c.n + 1]))]
        c.crash(*victims)
        c.start(*victims)
        c.unload(load)
        must_read(c, "P36 P117 P120", f"on full disks, {victims} crashed amid writes", kept)
        detach(c, "hog")
        roll_back(c, random.choice(kept))
        attach(c, "hog")
        must_read(c, "P122", "a volume is rolled back on full disks", kept)

        for name in random.sample(kept, len(kept)):
            insist(c, "P123", "snap", "rm", name)
        began = time.monotonic()
        has_room = c.soon(lambda: not c.hung(rewrite("hog", first), width=32))
        c.verdict("P123", has_room, f"without the snapshots, every block can be written ({time.monotonic() - began:.0f} s)")
        c.heal()

    insist(c, "P121", "volume", "flatten", second)
    must_read(c, "P121", "the last clone of a deleted image is flattened", [])
    return "P115 P117 P120 P121 P122"


def costs(c: Rig) -> str:
    """The volume is large but thin, so this says nothing of one with terabytes of data."""
    set_up(c)
    c.create("image", size=32 * MIB, fill=1)
    c.do("volume", "create", "huge", "--size", "1T")
    stored = lambda: sum(file.stat().st_blocks * 512 for name in c.servers for file in c.disk(name).rglob("*"))

    def timed(claim: str, steps: Iterable[Callable[[], Result]]) -> list[Result]:
        results, seconds = [], []
        for step in steps:
            began = time.monotonic()
            results.append(step())
            seconds.append(time.monotonic() - began)
        c.verdict("P119", median(seconds) < 1, f"{claim} takes {median(seconds):.2f} s in the median, and at most {max(seconds):.2f} s")
        return results

    load, generation = c.load(**CHAINED), c.ask("volume", "show", "image")["generation"]
    time.sleep(1)
    kept = timed("a snapshot under load", [partial(take, c, "image")] * 5)
    c.unload(load)
    longest = max(call.end - call.start for call in judge.read(c.history)[0])
    c.verdict("P119", generation == c.ask("volume", "show", "image")["generation"], f"the holder is not fenced; its longest call took {longest:.2f} s")
    timed("a snapshot of 1 TiB", [partial(c.do, "snap", "create", f"huge@{number}") for number in range(5)])
    must_read(c, "P117", "the snapshots are read", kept)

    before = stored()
    names = timed("a clone", [partial(c.do, "volume", "clone", kept[0], f"image.{number}") for number in range(MANY_CLONES)])
    c.verdict("P119", stored() - before < 32 * MIB, f"{len(names)} clones of 32 MiB take {(stored() - before) / MIB:.1f} MiB together")
    for number in random.sample(range(MANY_CLONES), 4):
        note_origin(c, f"image.{number}", kept[0], "P120")
        attach(c, f"image.{number}")
    c.must_end("P120", "some of them are written", c.some_writes(c.attached))
    must_read(c, "P120", "and read", kept[:1])
    return "P115 P116 P120"


# The manager's state


def restored_snapshots(c: Rig) -> str:
    """The manager's state is saved while a snapshot, a deletion and a rollback wait for the servers. Those then happen, and more does.
    A manager that returns on that state must neither do them again, nor forget what came later."""
    set_up(c)
    for volume in "plain", "undone":
        c.create(volume, size=2 * MIB)
    listed = lambda: {f"{it['name']}@{each['name']}" for it in c.ask("volume", "list") for each in c.ask("snap", "ls", it["name"])}
    write = lambda: c.must_end("P7", "the guests write", c.some_writes(c.attached))
    kept = list[str]()

    for state in "a back-up", "an old copy", "nothing but its key":
        target, parent, reused = take(c, "undone"), take(c, "plain"), f"plain@reused{next(c.numbers)}"
        c.do("snap", "create", reused)
        write()
        c.create(image := f"image{next(c.numbers)}", size=MIB)
        golden = take(c, image)
        must_read(c, "P117", "the snapshots are read", [target, parent, golden])
        detach(c, image)
        detach(c, "undone")
        wished, asked = f"plain@wished{next(c.numbers)}", time.monotonic()
        with c.paused(*c.servers):
            for words in ("create", wished), ("create", "plain@brief"), ("rm", reused), ("rollback", target):
                c.do("snap", *words, "--wait", 0)
            back_up(c)
            with c.dead("manager"):
                shutil.rmtree(c.directory / "copy", ignore_errors=True)
                shutil.copytree(c.disk("manager"), c.directory / "copy")
        c.heal()
        for words in ("create", wished), ("create", "plain@brief"), ("rm", "plain@brief"):
            insist(c, "P118", "snap", *words)
        note_snapshot(c, wished, asked)
        roll_back(c, target, "P122 P126")
        attach(c, "undone")

        load, asked = c.load(depth=2, pause=0.05), time.monotonic()
        write()
        c.do("snap", "create", reused)
        note_snapshot(c, reused, asked)
        attach(c, child := clone(c, parent, "P120 P126"))
        insist(c, "P120", "snap", "rm", parent)
        middle = take(c, clone(c, golden))
        must_read(c, "P117", "a clone's snapshot is read", [middle])
        orphan = clone(c, middle, "P120 P126")
        for ancestor in image, volume_of(middle):
            insist(c, "P120", "volume", "delete", ancestor, "--purge")
        write()
        kept += [target, wished, reused, take(c, child)]
        must_read(c, "P117", "the snapshots are read", kept)

        lose_state(c, "copy" if state == "an old copy" else None)
        c.crash(*(restarted := c.servers * random.randint(0, 1)))
        if state == "a back-up":
            restore(c)
        c.start("manager", *restarted)
        resume(c, "P56", f"the manager returns on {state}")
        c.verdict("P22", c.unload(load), "the load's calls end")
        c.must_end("P126", "the parent is overwritten", c.pieces([c.holder("plain")], WRITE, end=0.75))
        kept.append(take(c, "plain"))
        attach(c, orphan)
        c.verdict("P126", listed() == set(kept), f"on {state}, these snapshots have come or gone: {sorted(listed() ^ set(kept))}")
        must_read(c, "P126 P117", f"the manager has returned on {state}", kept)

    lose_every_disk(c)
    must_read(c, "P126 P117", "every disk has been lost in turn", kept)
    return "P115 P117 P120 P122 P126"


def claim_after_a_rollback(c: Rig) -> str:
    """An old copy of the manager still wants a rollback that has since happened. It hears from the volume's next host before any server."""
    set_up(c)
    c.create("plain", size=MIB)
    target = take(c, "plain")
    must_read(c, "P117", "the snapshot is read", [target])
    detach(c, "plain")
    with c.dead("manager"):
        pass
    c.heal()
    with c.paused(*c.servers):
        c.do("snap", "rollback", target, "--wait", 0)
        with c.dead("manager"):
            shutil.copytree(c.disk("manager"), c.directory / "copy")
    c.heal()
    roll_back(c, target)
    attach(c, "plain")
    c.must_end("P7", "the next host writes", c.some_writes(c.attached))

    lose_state(c, "copy")
    with c.paused(*c.servers):
        c.start("manager")
        time.sleep(2)
    resume(c, "P56", "the manager returns on an old copy")
    c.must_end("P44 P126", "the host's URI still works")
    return "P122"


# Differences


def runs_of_difference(data: bytes, unit: int) -> list[tuple[int, int]]:
    """Parses version 1 of the format of `rbd export-diff`."""
    header = b"rbd diff v1\n"
    assert data.startswith(header)
    at, runs = len(header), []
    while (tag := chr(data[at])) != "e":
        if tag in "ft":
            at += 5 + struct.unpack_from("<I", data, at + 1)[0]
        elif tag == "s":
            at += 9
        else:
            offset, length = struct.unpack_from("<QQ", data, at + 1)
            runs.append((offset // unit, length // unit))
            at += 17 + {"w": length, "z": 0}[tag]
    return runs


def export_difference(c: Rig, older: str | None, newer: str) -> None:
    """An export that a fault has ended may fail, but must then leave no file."""
    file, flags = c.directory / f"{newer}.diff", ["--from-snap", older.split("@")[1]] if older else []
    has_ended = c.soon(lambda: not c.attempt("volume", "export-diff", newer, file, *flags).returncode or file.exists())
    if c.verdict("P124", has_ended, f"the difference to {newer} is exported") and older:
        record.mark(c.history, "changes", older, newer, runs_of_difference(file.read_bytes(), c.volumes[newer][0]))


def note_dirty_bitmap(c: Rig, older: str, newer: str) -> None:
    reader = c.give(newer, random.choice(c.gateways), "read-only")
    extents = json.loads(c.run("nbdinfo", f"--map=qemu:dirty-bitmap:{older.split('@')[1]}", "--json", reader.uri, check=True).stdout)
    runs = [(each["offset"] // reader.unit, each["length"] // reader.unit) for each in extents if each["type"]]
    record.mark(c.history, "changes", older, newer, runs)
    c.detach(reader)


def provoke_cleaning(c: Rig) -> bool:
    """Overwrites three of every four blocks, so that the cleaner moves the fourth. Returns whether it has run."""
    holder = c.holder("plain")
    cleanings = partial(c.metric, gateway_of(holder), "gateway_cleanings_total")
    before, writes = cleanings(), [(holder, WRITE, first, 3) for first in range(0, 20 * MIB // holder.unit, 4)]
    return c.soon(lambda: not c.hung(random.sample(writes, len(writes) // 2), width=16) and cleanings() > before)


@contextmanager
def noting_full_disks(c: Rig, keepers: list[str]) -> Iterator[None]:
    """Tells the judge whenever the status says that a disk is full, and which snapshots are then in `keepers`."""
    ended = threading.Event()

    def watch() -> None:
        while not ended.wait(snapshot_judge.SAMPLE_SECONDS / 2):
            if any("a full disk" in reason for reason in c.status()["reasons"]):
                record.mark(c.history, "full", keepers)

    with ThreadPoolExecutor() as pool:
        watcher = pool.submit(watch)
        try:
            yield
        finally:
            ended.set()
        watcher.result()


def differences(c: Rig) -> str:
    """Differences are exported beside f liars and amid crashes, on disks so small that the cleaner moves what the guest leaves alone.
    Now and then the volume grows or is rolled back. At the end the chain is applied to an empty volume, which is read after each link."""
    set_up(c, disk_mib=48)
    c.create("plain", size=24 * MIB, fill=0.9)
    liars, chain, cleanings = may_lie(c, c.servers[: c.f]), [take(c, "plain")], 0
    export_difference(c, None, chain[0])
    must_read(c, "P117", "the first snapshot is read", chain)

    keepers = chain.copy()
    for number, (_, lie) in enumerate(zip(c.rounds(), lies())):
        with c.lying(liars, lie), noting_full_disks(c, keepers):
            load = c.load(**{**HEAVY, "mix": "all", "depth": 2}, share=0.1)
            cleanings += provoke_cleaning(c)
            chain.append(take(c, "plain"))
            keepers.append(chain[-1])
            c.unload(load)
            amid_blows(c, partial(export_difference, c, *chain[-2:]))
            note_dirty_bitmap(c, *chain[-2:])
            must_read(c, "P117", f"both ends of a difference are read beside `{lie}`", chain[-2:])

            detach(c, "plain")
            if rolls_back := number % 3 == 1:
                roll_back(c, chain[-2])
            elif number == 2:
                c.do("volume", "resize", "plain", "--size", 26 * MIB)
                c.declare("plain", size=26 * MIB)
            insist(c, "P123", "snap", "rm", chain[-2])
            # The target of a rollback keeps its space for as long as a later snapshot stays.
            keepers[:] = chain[-2:] if rolls_back else chain[-1:]
            attach(c, "plain")
        c.heal()

    def note_export(name: str, *flags: str) -> None:
        began = time.monotonic()
        c.do("volume", "export", volume_of(name) if flags else name, f"{name}.raw", *flags)
        values = record.identify("plain", 4096, 0, (c.directory / f"{name}.raw").read_bytes())
        c.verdict("P124", len(values) * 4096 == c.volumes["plain"][3], f"the export of {name} has the volume's size")
        with record.open_log(c.history) as log:
            print(json.dumps(judge.Call(name, "export", began, "read", 0, len(values), began, time.monotonic(), "ok", values)), file=log)

    load = c.load(**CHAINED, share=0.1)
    time.sleep(0.5)
    asked = time.monotonic()
    note_export("plain@live", "--live")
    note_snapshot(c, "plain@live", asked)
    note_export(last := take(c, "plain"))
    c.unload(load)
    detach(c, "plain")
    for words in ("snap", "rm", last), ("snap", "rm", chain[-1]), ("volume", "delete", "plain"):
        insist(c, "P123", *words)

    c.do("volume", "create", "plain.copy", "--size", MIB, "--code", c.code)
    for older, newer in itertools.pairwise(["", *chain]):
        insist(c, "P124", "volume", "import-diff", f"{newer}.diff", "plain.copy")
        note_origin(c, "plain.copy", newer, "P124")
        attach(c, "plain.copy")
        must_read(c, "P124", f"the copy is read as {newer}", [])
        detach(c, "plain.copy")
        if older:
            c.do("snap", "rm", older.replace("@", ".copy@"))

    c.do("volume", "clone", chain[-1].replace("@", ".copy@"), "plain.flat")
    note_origin(c, "plain.flat", chain[-1], "P121")
    attach(c, "plain.flat")
    ends = [take(c, "plain.flat")]
    c.must_end("P7", "a clone is written", c.some_writes(c.attached))
    insist(c, "P121", "volume", "flatten", "plain.flat")
    ends.append(take(c, "plain.flat"))
    export_difference(c, *ends)
    note_dirty_bitmap(c, *ends)
    must_read(c, "P121", "a clone is read before and after its flattening", ends)
    c.say(f"the cleaner ran within {cleanings} of {len(chain) - 1} differences")
    if not cleanings:
        raise Broken("nothing was cleaned, so the story has missed its aim")
    return "P115 P116 P117 P122 P124 P125"


# Controls


def control_snapshots(c: Rig) -> None:
    """Tells the judge of what was not done, and shows it planted records. Each volume must break its own promise."""
    write = lambda first, start, value: judge.Call("v", "a", 0, "write", first, 1, start, start + 1, "ok", value)
    read = lambda name, values, outcome="ok": judge.Call(name, "b", 0, "read", 0, 2, 30, 31, outcome, values)
    marks = [[0, "volume", "v", 4096, 4096, "exclusive"], [0.2, "snapshot", "v@old", 0.1], [9, "snapshot", "v@new", 1]]
    refused = lambda first: write(first, 20, 9)._replace(outcome=judge.ENOSPC)
    kept, full = [write(0, 2, 7), read("v@new", [7, 0])], [21, "full", ["v@new"]]
    for promise, calls, more in [
        ("P35", [*kept, refused(0)], [[15, "full", ["v@new"]]]),
        ("P35", [*kept, refused(0)], [[21, "full", []]]),
        ("P35", [*kept, write(0, 10, 8), refused(0)], [full]),
        ("P35", [*kept, write(1, 10, 8), refused(1)], [full]),
        ("P115", [write(0, 10, 7), read("v@new", [7, 0])], []),
        ("P116", [write(0, 2, 7), write(1, 4, 8), read("v@new", [0, 8])], []),
        ("P117", [read("v@new", [], "error 5")], []),
        ("P124", [write(0, 2, 7), read("v@old", [0, 0]), read("v@new", [7, 0])], [[40, "changes", "v@old", "v@new", []]]),
        ("P125", [write(0, 2, 7), read("v@old", [0, 0]), read("v@new", [7, 0])], [[40, "changes", "v@old", "v@new", [[0, 2]]]]),
    ]:
        c.verdict(promise, {found for found, _ in snapshot_judge.violations(calls, [*marks, *more])} != {promise}, "CONTROL: a planted record")

    set_up(c)
    c.create("plain", size=MIB)
    older = take(c, "plain")
    c.do("snap", "create", "plain@early")
    c.hung(c.some_writes(c.attached))
    note_snapshot(c, "plain@early", time.monotonic())
    newer = take(c, "plain")
    must_read(c, "P7", "the snapshots are read", [older, newer, "plain@early"])

    c.do("volume", "clone", older, "plain.wrong")
    note_origin(c, "plain.wrong", newer, "P120 P121")
    attach(c, "plain.wrong")
    note_origin(c, "plain", older, "P122 P126")
    c.do("snap", "rm", older)
    c.do("snap", "create", older)
    must_read(c, "P7", "a clone is of another snapshot, a rollback is left out, and a snapshot is taken again", [older])


def control_lying_holders(c: Rig) -> None:
    lying_holders(c, is_control=True)
