#!/usr/bin/env python3
"""Checks a record from guest.py, and names the promise that each violation breaks. Usage: judge.py HISTORY

It uses the search of lab/audit/register.py, and the check of blocks of lab/audit/check.py. It also demands that:

  - a dead write to an exclusive volume takes effect before its successor's first answer, or never. So it may not land
    on top of a write of the successor's either;
  - it does not land on top of a write that its client began, on any connection, after giving the first one up;
  - it does not appear after the next holder has taken over and read the block;
  - a fenced attachment answers no read;
  - no call gets an error.

Marks:  volume NAME UNIT BLOCK ACCESS    before its first call
        ending WHO                       the attachment is about to end, so its calls may fail
        heir VOLUME WHO                  WHO now holds the volume, and all that were ending are fenced
        new-from VOLUME UNIT             a write to this unit or a later one may get ENOSPC
"""

import bisect
import json
import math
import sys
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

sys.path.insert(1, str(Path(__file__).resolve().parent.parent / "audit"))
import check
from record import JUNK, marks
from register import Access, first_unexplained

EIO, ENOSPC = "error 5", "error 28"
# A record that is not linearizable breaks these promises, whatever else it breaks.
NOT_LINEARIZABLE = ["P1", "P2"]


class Call(NamedTuple):
    volume: str
    who: str
    opened: float  # when its connection was dialled
    kind: str  # read, write (of data, or of zeros) or status
    first: int
    count: int
    start: float
    end: float
    outcome: str
    value: object  # a write's id, or a list with one for each unit that was read

    def __str__(self):
        return f"{self.kind} of units {self.first}+{self.count} by {self.who} at {self.start:.4f}-{self.end:.4f}: {self.outcome}"


def deadlines(calls, heirs):
    """Returns a function that gives a dead write's last moment, and the promise that sets it."""
    first_answers = {}
    for call in calls:
        if call.outcome == "ok":
            key = call.who, call.opened
            first_answers[key] = min(call.end, first_answers.get(key, math.inf))

    def deadline(write):
        options = [(math.inf, None)]
        if write.outcome in ("lost", "open"):
            options += [(end, "P45") for (who, at), end in first_answers.items() if who == write.who and at > write.end]
            options += [(at, "P40") for at, who in heirs if who != write.who and at > write.start]
        return min(options, key=lambda option: option[0])

    return deadline


def check_units(calls, exclusive, heirs):
    # A heir has surely settled the dead writes once it has had an answer to a call that it began as the holder.
    answered = lambda at, who: min((c.end for c in calls if c.who == who and c.start > at and c.outcome == "ok"), default=math.inf)
    deadline = deadlines(calls if exclusive else [], [(answered(at, who), who) for at, who in heirs if exclusive])
    units, dead, statuses = defaultdict(list), {}, set()
    for call in calls:
        if call.kind == "write":
            access = Access(call.start, call.end, True, call.value)
            if call.outcome != "ok":
                end, promise = deadline(call)
                access = Access(call.start, end, True, call.value, certain=False)
                dead[access] = promise
            for index in range(call.first, call.first + call.count):
                units[index].append(access)
        elif call.outcome == "ok":
            accesses = {value: Access(call.start, call.end, False, value) for value in set(call.value) - {None}}
            statuses |= set(accesses.values()) if call.kind == "status" else set()
            for index, value in enumerate(call.value, call.first):
                if value is not None:
                    units[index].append(accesses[value])

    for index, accesses in units.items():
        if not (culprit := first_unexplained(accesses)):
            continue
        writes = [access for access in accesses if access.writes]
        sources = [write for write in writes if write.value == culprit.value and write.start < culprit.end]
        unbounded = [access if access.certain else access._replace(end=math.inf) for access in accesses]
        newest = max((source.end for source in sources), default=-math.inf)
        if not writes:
            promises = [*NOT_LINEARIZABLE, "P4", "P3"]
        elif culprit.value == JUNK or culprit.value and not sources:
            promises = [*NOT_LINEARIZABLE, "P3"]
        elif not first_unexplained(unbounded):
            promises = sorted({dead[source] for source in sources if dead.get(source)}) or ["P40"]
        elif not first_unexplained([access for access in accesses if access not in statuses]):
            promises = ["P48"]
        elif later := [w for w in writes if w.certain and newest < w.start and w.end < culprit.start]:
            promises = NOT_LINEARIZABLE + ["P47"] * all(not write.value for write in later)
        else:
            promises = NOT_LINEARIZABLE
        before = sorted(access for access in accesses if access.start <= culprit.end)[-5:]
        for promise in promises:
            yield promise, f"unit {index}: {culprit}, written by {sources[-1:]}, after {before}"


def check_successors(calls, heirs):
    """The deadline is a successor's first answer, which leaves a dead write time to land on top of that very call."""
    dead = {call.value: call for call in calls if call.kind == "write" and call.value and call.outcome in ("lost", "open")}
    last_seen = {}
    for read in calls:
        if read.kind == "read" and read.outcome == "ok" and not dead.keys().isdisjoint(read.value):
            for index, value in enumerate(read.value, read.first):
                if value in dead:
                    seen = last_seen.setdefault(index, {})
                    seen[value] = max(read.start, seen.get(value, 0))

    became_heir = {who: at for at, who in heirs}
    for write in calls:
        if write.kind == "write" and write.outcome == "ok":
            for index in range(write.first, write.first + write.count):
                for old in (dead[value] for value, at in last_seen.get(index, {}).items() if at > write.end):
                    was_given_up = write.opened > old.end or old.outcome == "lost" and write.start > old.end
                    if write.who == old.who and was_given_up:
                        yield "P45", f"unit {index}: {old} landed on top of {write}"
                    elif write.who != old.who and became_heir.get(write.who, 0) > became_heir.get(old.who, 0):
                        yield "P40", f"unit {index}: {old} landed on top of {write}"


def check_first_reads(calls, heirs):
    """The deadline is the end of the heir's first call, which leaves a dead write time to appear just after a first read."""
    for at, heir in heirs:
        is_dead = lambda call: call.kind == "write" and call.value and call.outcome != "ok" and call.who != heir and call.start < at
        dead = {call.value: call for call in calls if is_dead(call)}
        reads = [call for call in calls if (call.who, call.kind, call.outcome) == (heir, "read", "ok") and call.start > at]
        first_reads = {}
        for read in sorted(reads if dead else [], key=lambda read: read.end):
            for index, value in enumerate(read.value, read.first):
                first, first_value = first_reads.setdefault(index, (read, value))
                if value in dead and value != first_value and read.start > first.end:
                    yield "P40", f"unit {index}: {dead[value]} appeared after the next holder's {first}"


def check_blocks(calls, units_per_block):
    plain = [check.Call(call.volume, call.who, *call[3:]) for call in calls if call.kind != "status"]
    for _, text in check.check_blocks(plain, units_per_block):
        yield from ((promise, text[:600]) for promise in (*NOT_LINEARIZABLE, "P3"))


def violations(calls, all_marks):
    of_kind = lambda kind: [mark for mark in all_marks if mark[1] == kind]
    ending = {who: at for at, _, who in reversed(of_kind("ending"))}
    new_from = {volume: unit for _, _, volume, unit in of_kind("new-from")}
    for _, _, volume, unit, block, access in of_kind("volume"):
        own = [call for call in calls if call.volume == volume]
        heirs = [(at, who) for at, _, name, who in of_kind("heir") if name == volume]
        times = [at for at, _ in heirs] + [math.inf]
        found = []
        for call in own:
            ends = ending.get(call.who, math.inf)
            is_new = call.kind == "write" and call.first + call.count > new_from.get(volume, math.inf)
            if call.outcome == "ok" and call.start > times[bisect.bisect_left(times, ends)]:
                found.append(("P39" if call.kind == "write" else "P44", f"answered after its fence: {call}"))
            elif call.outcome.startswith("error") and call.end < ends and not (is_new and call.outcome == ENOSPC):
                found.append(("P35" if call.outcome == ENOSPC else "P22", f"a guest got an error: {call}"))
        found += check_units(own, access == "exclusive", heirs)
        found += check_successors(own, heirs) if access == "exclusive" else []
        found += check_first_reads(own, heirs)
        found += check_blocks(own, block // unit) if block > unit else []
        for promise, text in found:
            yield promise, f"{volume}: {text}"
            if promise in ("P1", "P3") and unit == 512:
                yield "P46", f"{volume}: {text}"


def read(history):
    return [Call(*json.loads(line)) for file in Path(history).glob("calls-*") for line in open(file)], marks(history)


if __name__ == "__main__":
    found = list(violations(*read(sys.argv[1])))
    print(*(f"{promise} {text}" for promise, text in found[:20]), f"{len(found)} violations", sep="\n")
    sys.exit(bool(found))
