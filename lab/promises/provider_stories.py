"""Stories of the trash, sets of snapshots, back-ups, encryption, a gateway's handover, and sharers that send their writes again."""

# mypy: disable-error-code="import-not-found, attr-defined"

import itertools
import json
import os
import random
import re
import shutil
import struct
import time
from collections import Counter
from functools import partial
from signal import SIGKILL, SIGTERM, SIGUSR1

import judge
import record
from cluster import Broken
from guest import WRITE, Attachment
from log_stories import may_lie
from manager_stories import back_up, lose_state, restore, resume
from rig import MIB, PATIENCE_SECONDS, REPAIR_SECONDS, Rig, gateway_of
from snapshot_stories import (
    CHAINED,
    amid_blows,
    attach,
    clone,
    insist,
    lies,
    lose_every_disk,
    must_read,
    note_snapshot,
    set_up,
    take,
)
from stories import HEAVY, blow, usual_volumes

KEPT_BACKUPS = 3


def return_on_old_state(c: Rig, state: str) -> None:
    lose_state(c)
    if state == "a back-up":
        restore(c)
    c.start("manager")
    resume(c, "P56", f"the manager returns on {state}")


# The trash


def trash(c: Rig) -> str:
    """Beside f liars and amid crashes, volumes are deleted while their guests write. Disks or the manager's state are lost before they return."""
    set_up(c)
    usual_volumes(c)
    volumes, liars = list(c.volumes), may_lie(c, c.servers[: c.f])
    # A manager that has only its key learns of a host by the attachments that it claims.
    for gateway in c.gateways:
        c.create(f"of-{gateway}", size=MIB, writers=[gateway])
    losses = itertools.cycle(random.sample(["nothing", "every disk", "a back-up", "nothing but its key"], 4))

    for _, lie, loss in zip(c.rounds(), lies(), losses):
        back_up(c)
        with c.lying(liars, lie):
            doomed, load = random.sample(volumes, 2), c.load(**{**HEAVY, "depth": 4}, reconnects=False)
            time.sleep(0.5)
            kept = [take(c, volume) for volume in doomed]

            def delete(volume: str) -> None:
                for each in c.attached:
                    if each.volume == volume:
                        record.mark(c.history, "ending", each.who)
                insist(c, "P280", "volume", "delete", volume, "--force")
                record.mark(c.history, "heir", volume, "nobody")

            amid_blows(c, *(partial(delete, volume) for volume in doomed))
            c.attached[:] = [each for each in c.attached if each.volume not in doomed]
            c.verdict("P22", c.unload(load), "the load's calls end")
        c.heal()

        if loss == "every disk":
            lose_every_disk(c)
        elif loss != "nothing":
            return_on_old_state(c, loss)
        with c.lying(liars, lie):
            amid_blows(c, *(partial(insist, c, "P280", "trash", "restore", volume) for volume in doomed))
            for volume in doomed:
                attach(c, volume)
                record.mark(c.history, "heir", volume, c.attached[-1].who)
            must_read(c, "P280", f"{doomed} are back beside `{lie}`, after the loss of {loss}", kept)
        for name in kept:
            insist(c, "P123", "snap", "rm", name)
        c.heal()
    return "P39 P40 P115 P280"


def trash_on_small_disks(c: Rig) -> str:
    """Each volume needs the space of the last one, which is in the trash. The judge excuses no ENOSPC."""
    set_up(c, disk_mib=48)
    for number in c.rounds(0.5):
        c.create(volume := f"v{number}", size=96 * MIB, fill=0)
        amid_blows(c, partial(c.must_end, "P280 P37", "a volume is filled beside the trash", c.pieces(c.attached, WRITE)))
        c.must_end("P280", "and is read", c.pieces(c.attached))
        c.heal()
        c.detach(c.holder(volume))
        insist(c, "P280", "volume", "delete", volume)
        if volume not in c.do("trash", "list"):
            raise Broken("the volume was purged at once, so the story has missed its aim")
    return "P280"


# Sets of snapshots


def take_set(c: Rig, volumes: list[str]) -> list[str]:
    """A set may be refused or called off beside a fault. Returns the snapshots that exist once none is pending."""
    tag, asked = f"s{next(c.numbers)}", time.monotonic()
    names = [f"{volume}@{tag}" for volume in volumes]
    has_succeeded = not c.attempt("snap", "create", *names, "--wait", PATIENCE_SECONDS).returncode

    def states() -> list[str]:
        lists = [c.attempt("snap", "ls", volume, "--json") for volume in volumes]
        if any(each.returncode for each in lists):
            return ["unknown"]
        return [each["state"] for listed in lists for each in json.loads(listed.stdout) if each["name"] == tag]

    whole = ["ready"] * len(names)
    if not has_succeeded:
        c.verdict("P281", c.soon(lambda: states() in ([], whole)), f"a set whose command has failed is whole or missing: {states()}")
        if states() != whole:
            return []
    for name in names:
        note_snapshot(c, name, asked)
    record.mark(c.history, "set", names)
    return names


def sets(c: Rig) -> str:
    """Beside f liars, sets of held and shared volumes on two hosts are taken under load, with no further fault and amid crashes."""
    c.is_relayed = True
    set_up(c)
    c.create("plain", size=4 * MIB)
    c.create("large", size=4 * MIB, block=65536, writers=["g1"])
    c.create("shared", size=4 * MIB, access="shared")
    volumes, liars, taken = list(c.volumes), may_lie(c, c.servers[: c.f]), Counter[bool]()

    for _, lie in zip(c.rounds(), lies()):
        with c.lying(liars, lie):
            load = c.load(**CHAINED)
            time.sleep(0.5)
            c.verdict("P281", kept := take_set(c, volumes), f"a set is taken beside `{lie}`")
            for _ in range(2):
                kept += (names := amid_blows(c, partial(take_set, c, random.sample(volumes, random.choice([2, 3]))))[0])
                taken[bool(names)] += 1
            c.verdict("P22", c.unload(load), "the load's calls end")
            must_read(c, "P281 P9", f"{len(kept)} snapshots are read beside `{lie}`", kept)
            for name in kept:
                insist(c, "P123", "snap", "rm", name)
        c.heal()
    c.say(f"amid crashes, {taken[True]} sets were taken and {taken[False]} were not")
    return "P115 P116 P281"


def control_sets(c: Rig) -> None:
    """Two snapshots that are taken in turn pass for a set."""
    set_up(c)
    for volume in "first", "second":
        c.create(volume, size=4 * MIB)
    load, asked = c.load(**CHAINED), time.monotonic()
    for volume in "first", "second":
        time.sleep(0.3)
        c.do("snap", "create", f"{volume}@s")
    for name in (names := ["first@s", "second@s"]):
        note_snapshot(c, name, asked)
    record.mark(c.history, "set", names)
    c.unload(load)
    must_read(c, "P7", "both are read", names)


# Back-ups


def start_bucket(c: Rig) -> None:
    """SeaweedFS also takes the ports that are 10,000 higher, and names its sockets by its ports."""
    host, ports = c.host, [next(c.ports) for _ in range(4)]
    flags = f"-dir=bucket -ip={host} -ip.bind={host} -master.peers=none -master.telemetry=false -master.volumeSizeLimitMB=256"
    flags += " -volume.max=100 -volume.minFreeSpace=0 -s3 -s3.port.iceberg=0"
    flags += "".join(f" -{part}.port={port}" for part, port in zip(["s3", "filer", "volume", "master"], ports))
    (c.directory / "bucket").mkdir()
    keys = "AWS_ACCESS_KEY_ID=id", "AWS_SECRET_ACCESS_KEY=key"
    c.commands["bucket"] = ["env", *keys, os.environ.get("STONEWORK_WEED", "weed"), "server", *flags.split()]
    c.start("bucket")

    endpoint = f"http://{host}:{ports[0]}"
    settings = f'bucket = "s3://bucket"\nendpoint = "{endpoint}"\naccess_key_id = "id"\nsecret_access_key = "key"\nsecret_file = "backup.secret"\n'
    (c.directory / "backup.toml").write_text(f'{settings}[[schedule]]\nvolumes = "*"\nkeep_last = {KEPT_BACKUPS}\n')
    (c.directory / "backup.toml").chmod(0o600)
    os.environ["STONEWORK_BACKUP_CONFIG"] = "backup.toml"
    put = "curl", "-sS", "--fail", "--noproxy", "*", "-X", "PUT", "--user", "id:key", "--aws-sigv4", "aws:amz:us-east-1:s3"
    if not c.soon(lambda: not c.run(*put, "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", f"{endpoint}/bucket").returncode, REPAIR_SECONDS):
        raise Broken("SeaweedFS does not start, see bucket.log")
    c.do("backup", "init")


def backups(c: Rig) -> str:
    """Back-ups are made under load, beside f liars and amid crashes, and some are killed. The whole cluster is then lost.

    A new one restores each back-up that is left, which the judge takes for a snapshot within its command's interval.
    """
    set_up(c)
    start_bucket(c)
    c.create("plain", size=4 * MIB)
    c.create("shared", size=2 * MIB, access="shared")
    volumes, liars = list(c.volumes), may_lie(c, c.servers[: c.f])
    listed = lambda volume: {f"{volume}@b{each['number']}" for each in c.ask("backup", "list", volume)}
    succeeded, ends = {volume: list[str]() for volume in volumes}, Counter[int]()

    def make(volume: str, seconds: float = 3 * PATIENCE_SECONDS) -> bool:
        asked, flags = time.monotonic(), ["--full"] * (random.random() < 0.15)
        status = c.run("timeout", "-s", "KILL", seconds, "stonework", "backup", "create", volume, "--config", c.admin, *flags).returncode
        ends[status] += 1
        for name in (new := listed(volume) - set(c.volumes)):
            note_snapshot(c, name, asked)
        if not status:
            c.verdict("P284", new, f"a back-up of {volume} has succeeded, and is listed")
            succeeded[volume] += sorted(new, key=lambda name: int(name.split("@b")[1]))[-1:]
        return not status

    for _, lie in zip(c.rounds(), lies()):
        with c.lying(liars, lie):
            load = c.load(**{**CHAINED, "mix": "all", "pause": 0.01})
            amid_blows(c, *(partial(make, volume) for volume in volumes))
            for volume in volumes:
                make(volume, round(random.uniform(0.03, 0.6), 2))
                c.verdict("P286", c.soon(partial(make, volume)), f"the next back-up of {volume} succeeds beside `{lie}`")
            c.verdict("P22", c.unload(load), "the load's calls end")
        c.heal()
    c.must_end("P22", "all faults have ended")
    c.say(f"the commands' exit statuses were {dict(ends)}")

    for each in list(c.attached):
        c.retire(each)
    nodes = c.nodes()
    c.kill(*(name for name in c.processes if name != "bucket" and not name.startswith("load")))
    for name in nodes:
        shutil.rmtree(c.directory / name)
    c.servers, c.gateways = [], []
    set_up(c)

    for volume in volumes:
        missing = set(succeeded[volume][-KEPT_BACKUPS:]) - (left := listed(volume))
        c.verdict("P286", not missing, f"of {len(succeeded[volume])} back-ups of {volume}, {len(left)} are left, and of the newest {missing or 'none'} are gone")
        for name in sorted(left):
            copy = name.replace("@", ".")
            insist(c, "P284", "backup", "restore", volume, "--number", name.split("@b")[1], "--as", copy)
            uri = c.do("volume", "attach", copy, "--node", "g0")
            c.must_end("P284", f"a new cluster reads {name}", c.pieces([Attachment(name, f"g0#{copy}", uri, 4096, "read-only")]))
    return "P115 P116 P284 P286"


# Encryption


def units_in_the_clear(c: Rig) -> Counter[str]:
    """Counts, by volume, the recorded writes' units whose first bytes are in any file of a server or the manager."""
    writes = {call.value: call.volume for call in judge.read(c.history)[0] if call.kind == "write" and call.value}
    # The upper half of a write's id is its process's.
    halves = {struct.pack("<I", value >> 32) for value in writes}
    found = Counter[str]()
    for path in (path for name in (*c.servers, "manager") for path in c.disk(name).rglob("*") if path.is_file()):
        data = path.read_bytes()
        for at in (match.start() - 4 for half in halves for match in re.finditer(re.escape(half), data)):
            value, index = struct.unpack("<QQ", data[at : at + 16].ljust(16, b"\0"))
            if value in writes and data[at : at + 32] == record.contents(writes[value].split(".")[0], 32, index, value):
                found[writes[value]] += 1
    return found


def encryption(c: Rig) -> str:
    """The servers' files are searched for guests' bytes while those are in logs, and after packs, closes, flattenings and rebuilds.
    They must have those of the one volume that is not encrypted. At the end only the manager's private key is left of all keys."""
    set_up(c, disk_mib=128)
    usual_volumes(c)
    c.do("volume", "create", "clear", "--size", 2 * MIB, "--code", c.code, "--no-encryption")
    c.declare("clear", size=2 * MIB)
    c.must_end("P7", "a plain volume is filled", c.pieces([c.give("clear", "g0", "exclusive")], WRITE))
    kept = [take(c, "clear"), take(c, "plain")]
    must_read(c, "P117", "the snapshots are read", kept)
    for name in (clones := [clone(c, snapshot) for snapshot in kept]):
        attach(c, name)

    def search(when: str) -> None:
        with c.paused(*c.servers, "manager"):
            found = units_in_the_clear(c)
        if not found.pop("clear", 0):
            raise Broken("the plain volume's bytes were not found, so the search is blind")
        c.verdict("P230", not found, f"{when}, the servers have these units in the clear: {dict(found) or 'none'}")

    for _ in c.rounds(0.5):
        load = c.load(depth=2)
        c.say(blow(c, c.nodes()))
        c.must_end("P9", "the fault has ended")
        search("under load")
        c.verdict("P22", c.unload(load), "the load's calls end")
    for name in clones:
        insist(c, "P121", "volume", "flatten", name)
    lose_every_disk(c)
    search("after flattenings and rebuilds")

    return_on_old_state(c, "nothing but its key")
    with c.dead(*c.gateways):
        pass
    must_read(c, "P231", "the manager has had nothing but its key, and the gateways have restarted", kept)
    return "P231"


# A gateway's handover


def begin_handover(c: Rig, gateway: str) -> None:
    """The old process is then called `predecessor`."""
    command = c.commands[gateway]
    c.processes["predecessor"], c.commands[gateway] = c.processes.pop(gateway), [*command, "--take-over"]
    c.start(gateway)
    c.commands[gateway] = command


def must_hand_over(c: Rig, claim: str) -> None:
    has_ended = c.soon(lambda: c.processes["predecessor"].poll() is not None, REPAIR_SECONDS)
    status = c.end(SIGKILL, "predecessor")
    c.verdict("P244", has_ended and status == [0], f"{claim}, and the old gateway ends with {status}")


def handovers(c: Rig) -> str:
    """Gateways are replaced under load, beside f liars, while servers and the manager crash. No guest may lose its connection.
    Later one of the two processes is killed in each handover."""
    set_up(c)
    usual_volumes(c)
    liars = may_lie(c, c.servers[: c.f])
    c.give("plain", "g1", "read-only")
    c.must_end("P7", "both gateways serve")

    began, load = time.monotonic(), c.load(depth=6, pause=0.005, reconnects=False)
    time.sleep(1)
    for _, lie in zip(c.rounds(0.6), lies()):
        victims = random.choice([[], ["manager"], random.sample(c.servers[c.f :], 2), [*c.servers[c.f :], "manager"]])
        with c.lying(liars, lie):
            begin_handover(c, gateway := random.choice(c.gateways))
            time.sleep(random.uniform(0, 0.5))
            with c.dead(*victims):
                time.sleep(random.random())
            must_hand_over(c, f"{gateway} is replaced beside `{lie}` while {victims} crash")
        c.heal()
    c.verdict("P244", c.unload(load), "the load's calls end")
    outcomes = Counter(call.outcome for call in judge.read(c.history)[0] if call.start > began)
    c.verdict("P244", set(outcomes) == {"ok"}, f"no call has failed or lost its connection: {dict(outcomes)}")

    load = c.load(depth=6, pause=0.005)
    for _ in c.rounds(0.4):
        gateway, survivor = random.choice(c.gateways), random.choice(["old", "new"])
        inherited = partial(c.run, "grep", "-c", "", f"{gateway}.log")
        lines = inherited().stdout
        begin_handover(c, gateway)
        # The handover has begun once either process has logged something.
        while inherited().stdout == lines and c.processes[gateway].poll() is None:
            pass
        time.sleep(random.choice([0, 0.01, 0.03, 0.1, 0.2]))
        c.end(SIGKILL, gateway if survivor == "old" else "predecessor")
        c.processes[gateway] = c.processes.pop("predecessor" if survivor == "old" else gateway)
        time.sleep(1)
        # The old one may have given everything away, and the new one may have found nobody to take over from.
        if (status := c.processes[gateway].poll()) is not None:
            c.say(f"the {survivor} {gateway} has ended with {status}")
            c.start(gateway)
        if c.must_end("P244", f"only the {survivor} {gateway} outlives a handover"):
            break
    c.verdict("P22", c.unload(load), "the load's calls end")
    return "P45 P244"


# Sharers that send their unanswered writes again, as QEMU does


def resending_sharers(c: Rig, resends: str = "as the same guest") -> str:
    """Two guests race on a few blocks. One hangs up, or its gateway stops, crashes or is replaced. A write and its copies
    are recorded as one call, so a write that takes effect twice is not linearizable. A guest that is shut out is booted anew."""
    set_up(c)
    c.create("shared", size=MIB, access="shared")
    c.create("sectors", size=MIB, access="shared", unit=1024)
    boot = lambda each: c.load([each], depth=8, pause=0.002, share=1 / 8, most=2, mix="overwrites", resends=resends, patience=2)
    loads, events = {each: boot(each) for each in c.attached}, Counter[tuple[str, bool]]()

    def is_served(load: str) -> bool:
        recorded = lambda: sum(file.stat().st_size for file in c.history.glob(f"calls-{c.processes[load].pid}-*"))
        before = recorded()
        is_named = lambda: f"process {c.processes[load].pid} on" in " ".join(c.status()["reasons"])
        if not c.verdict("P79", c.soon(lambda: recorded() > before or is_named()), "a guest is served, or named as shut out"):
            raise Broken(f"a sharer hangs: {c.status()['reasons']}")
        return recorded() > before

    for _, event in zip(c.rounds(), itertools.cycle(["crashes", "restarts", "loses its guests", "is replaced"])):
        time.sleep(random.uniform(0.5, 1.5))
        gateway = random.choice(c.gateways)
        if event == "is replaced":
            begin_handover(c, gateway)
            must_hand_over(c, f"{gateway} is replaced")
        elif event == "loses its guests":
            c.signal(SIGUSR1, *(load for each, load in loads.items() if gateway_of(each) == gateway))
            time.sleep(1)
        else:
            c.end(SIGKILL if event == "crashes" else SIGTERM, gateway)
            time.sleep(random.choice([0.2, 2]))
            c.start(gateway)

        for each, load in loads.items():
            is_shut_out = not is_served(load)
            if event in ("restarts", "is replaced") or gateway_of(each) != gateway:
                c.verdict("P244" if event == "is replaced" else "P196", not is_shut_out, f"{gateway} {event}, and {each.who} goes on")
            events[event, is_shut_out] += gateway_of(each) == gateway
            if is_shut_out:
                c.unload(load)
                loads[each] = boot(each)
    c.unload(*loads.values())
    c.say("whether guests were shut out:", dict(events))
    c.must_end("P22", "all faults have ended")
    return "P78 P79 P134"


def control_resending_sharers(c: Rig) -> None:
    """The gateway cannot know these guests again, so their copies must show."""
    c.seconds = max(c.seconds, 45)
    resending_sharers(c, resends="as a new guest")
