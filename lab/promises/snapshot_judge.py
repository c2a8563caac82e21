#!/usr/bin/env python3
"""Checks a record that has snapshots, clones and rollbacks. Usage: snapshot_judge.py HISTORY

It reduces them to what judge.py knows. A snapshot is one read of its whole volume, within its command's interval. A clone, or a volume
after a rollback, is a new volume to which the snapshot was written before its first call.

Marks:  snapshot NAME ASKED              VOL@SNAP is ready, and was first asked for at that time. It must be read whole at least once
        origin VOLUME SNAPSHOT PROMISES  from now on the volume has that snapshot's contents. A violation in it breaks these promises too
        changes OLDER NEWER RUNS         a difference or a dirty bitmap has listed these runs of units, each as its first and its count
        set SNAPSHOTS                    these are of one point in the order of their volumes' writes
        full SNAPSHOTS                   the status says that a disk is full, while these snapshots keep space
"""

# mypy: disable-error-code="import-not-found, attr-defined"

import itertools
import math
import sys
from collections import defaultdict
from collections.abc import Iterator
from typing import Any, NamedTuple

import judge
from judge import Call

Mark = list[Any]
Violations = Iterator[tuple[str, str]]


class Snapshot(NamedTuple):
    name: str
    asked: float
    ready: float
    contents: dict[int, int]  # what each unit was first read as
    newest_of_set: float = 0  # when the newest write in any snapshot of its set began


EMPTY = Snapshot("", 0, 0, {})
# The status is sampled, and a sample speaks for so long before and after it.
SAMPLE_SECONDS = 1


def learn_contents(snapshot: Snapshot, calls: list[Call], ending: dict[str, float]) -> Violations:
    for call in sorted(calls, key=lambda call: call.end):
        if call.outcome.startswith("error") and call.end < ending.get(call.who, math.inf):
            yield "P117", f"{snapshot.name}: a reader got an error: {call}"
        if call.outcome != "ok":
            continue
        for index, value in enumerate(values_of(call), call.first):
            if value is not None and snapshot.contents.setdefault(index, value) != value:
                yield "P117", f"{snapshot.name}: unit {index} was {snapshot.contents[index]}, and is {value} in the {call}"


def values_of(read: Call) -> list[Any]:
    assert isinstance(read.value, list)
    return read.value


def as_read(snapshot: Snapshot, start: float) -> Call:
    values = [snapshot.contents.get(index) for index in range(max(snapshot.contents) + 1)]
    return Call(snapshot.name.split("@")[0], snapshot.name, start, "read", 0, len(values), start, snapshot.ready, "ok", values)


def inheriting(volume: str, contents: dict[int, int], calls: list[Call]) -> list[Call]:
    """Puts a write before the calls for each run of inherited data. A read of a unit's inherited bytes then names that write."""
    writes, ids = list[Call](), dict[tuple[int, int], int]()
    for has_data, run in itertools.groupby(sorted(contents.items()), key=lambda unit: bool(unit[1])):
        if has_data:
            units = list(run)
            writes.append(Call(volume, "origin", -2, "write", units[0][0], len(units), -2, -1, "ok", len(writes) + 1))
            ids |= dict.fromkeys(units, len(writes))

    renamed = lambda read: read._replace(value=[ids.get(unit, unit[1]) for unit in enumerate(read.value, read.first)])
    return writes + [call if call.kind == "write" or not ids else renamed(call) for call in calls]


def check_volume(volume: str, origin: dict[int, int], calls: list[Call], marks: list[Mark], snapshots: list[Snapshot]) -> Violations:
    """A crash keeps all that was acknowledged before any write that it keeps began. So the newest write in a snapshot is the earliest
    moment at which it may be read."""
    starts = {call.value: call.start for call in calls if call.kind == "write" and call.value}
    newest = lambda snapshot: max([snapshot.asked, *(starts.get(value, 0) for value in snapshot.contents.values())])
    found = lambda reads: list(judge.violations(inheriting(volume, origin, calls + reads), marks))

    if not (as_crashes := found([as_read(each, min(newest(each), each.ready)) for each in snapshots])):
        if any(each.newest_of_set for each in snapshots):
            as_sets = found([as_read(each, min(max(newest(each), each.newest_of_set), each.ready)) for each in snapshots])
            yield from (("P281", text) for _, text in as_sets)
        return
    if without_snapshots := found([]):
        yield from without_snapshots
    elif as_reads := found([as_read(each, each.asked) for each in snapshots]):
        yield from (("P115", text) for _, text in as_reads)
    else:
        yield from (("P116", text) for _, text in as_crashes)


def check_changes(older: Snapshot, newer: Snapshot, runs: list[list[int]], calls: list[Call], since: float, units_per_block: int) -> Violations:
    listed = {index for first, count in runs for index in range(first, first + count)}
    if missed := [index for index, value in newer.contents.items() if value != older.contents.get(index, 0) and index not in listed]:
        yield "P124", f"from {older.name} to {newer.name}, {len(missed)} changed units are not listed: {missed[:8]}"

    may_lie_between = lambda call: call.start < newer.ready and (call.end > since or call.outcome != "ok")
    writes = [call for call in calls if call.kind == "write" and may_lie_between(call)]
    blocks = {index // units_per_block for write in writes for index in range(write.first, write.first + write.count)}
    if extra := sorted(index for index in listed if index // units_per_block not in blocks):
        yield "P125", f"from {older.name} to {newer.name}, {len(extra)} units are listed that nobody wrote: {extra[:8]}"


def is_kept(index: int, snapshot: Snapshot, earlier: list[Call]) -> bool:
    """Whether the snapshot has data in this unit, which none of these acknowledged writes has replaced."""
    value = snapshot.contents.get(index)
    writes = [write for write in earlier if write.first <= index < write.first + write.count]
    since = min([snapshot.ready, *(write.end for write in writes if write.value == value)])
    return bool(value) and not any(write.start > since for write in writes)


def may_be_hole(index: int, origin: Snapshot, earlier: list[Call]) -> bool:
    """Whether the unit was empty or has been trimmed, and none of these acknowledged writes has filled it since."""
    writes = [write for write in earlier if write.first <= index < write.first + write.count]
    emptied = [write.end for write in writes if not write.value] + [-math.inf] * (not origin.contents.get(index))
    return bool(emptied) and not any(write.start > max(emptied) for write in writes)


def is_rightly_refused(call: Call, origin: Snapshot, calls: list[Call], keepers: list[tuple[float, Snapshot]]) -> bool:
    """P35 allows ENOSPC for a hole, or a block that a snapshot keeps, on full disks. `keepers` has the snapshots of each time when those were full."""
    if (call.kind, call.outcome) != ("write", judge.ENOSPC):
        return False
    earlier = [each for each in calls if (each.kind, each.outcome) == ("write", "ok") and each.end < call.start]
    snapshots = [snapshot for at, snapshot in keepers if abs(at - call.end) < SAMPLE_SECONDS]
    units = range(call.first, call.first + call.count)
    return any(is_kept(index, snapshot, earlier) or may_be_hole(index, origin, earlier) for snapshot in snapshots for index in units)


def violations(all_calls: list[Call], marks: list[Mark]) -> Violations:
    of_kind = lambda kind: [mark for mark in marks if mark[1] == kind]
    calls = defaultdict(list)
    for call in all_calls:
        calls[call.volume].append(call)

    ending = {who: at for at, _, who in reversed(of_kind("ending"))}
    snapshots = {name: Snapshot(name, asked, ready, {}) for ready, _, name, asked in of_kind("snapshot")}
    for snapshot in snapshots.values():
        yield from learn_contents(snapshot, calls[snapshot.name], ending)

    starts = {call.value: call.start for call in all_calls if call.kind == "write" and call.value}
    for _, _, names in of_kind("set"):
        newest = max(starts.get(value, 0) for name in names for value in (0, *snapshots[name].contents.values()))
        snapshots |= {name: snapshots[name]._replace(newest_of_set=newest) for name in names}

    for declaration in of_kind("volume"):
        _, _, volume, unit, block, _ = declaration
        own_marks = [declaration, *(mark for mark in marks if mark[1] != "volume")]
        origins = [(at, snapshots[source], also) for at, _, name, source, also in of_kind("origin") if name == volume]
        for (begin, origin, also), (end, *_) in itertools.pairwise([(-math.inf, EMPTY, ""), *origins, (math.inf, EMPTY, "")]):
            own = [call for call in calls[volume] if begin <= call.start < end]
            taken = [each for each in snapshots.values() if each.name.startswith(f"{volume}@") and begin <= each.asked < end]
            keepers = [(at, each) for at, _, names in of_kind("full") for each in (origin, *taken) if each.name in names]
            own = [call._replace(outcome="refused") if is_rightly_refused(call, origin, own, keepers) else call for call in own]
            for promise, text in check_volume(volume, origin.contents, own, own_marks, [each for each in taken if each.contents]):
                yield from ((each, text) for each in (promise, *also.split()))

        for _, _, older, newer, runs in of_kind("changes"):
            if newer.startswith(f"{volume}@"):
                # A rollback between the two changes all that was written since its own snapshot.
                targets = [target for at, target, _ in origins if snapshots[older].ready < at < snapshots[newer].ready]
                since = min(each.asked for each in (snapshots[older], *targets))
                yield from check_changes(snapshots[older], snapshots[newer], runs, calls[volume], since, block // unit)


if __name__ == "__main__":
    all_found = list(violations(*judge.read(sys.argv[1])))
    print(*(f"{promise} {text}" for promise, text in all_found[:20]), f"{len(all_found)} violations", sep="\n")
    sys.exit(bool(all_found))
