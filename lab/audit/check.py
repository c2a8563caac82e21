#!/usr/bin/env python3
"""Checks a history from record.py against the promises. Usage: check.py HISTORY

Marks say what was done, and so what must hold:

    volume NAME UNIT BLOCK exclusive|shared   before its first call
    phase NAME EXPECTATION                    until the next phase
    moving VOLUME                             a takeover begins
    holder VOLUME HOST:PORT                   it has ended, and every other gateway is fenced
    sharing VOLUME                            the fenced gateways are sharers again
    socket HOST:PORT PATH                     this gateway's sharers come by that Unix socket
    onlooker HOST:PORT                        this gateway only reads, so no takeover excuses its errors

    steady      no call fails, waits for 30 s or outlasts a phase of 5 s, and every volume is both read and written
    patient     calls may wait or lose their connection, but get no error
    handover    nor here, except from a gateway that loses the volume
    heir        as handover, and every volume is both read and written
    no-writes   as patient, and no write of data is both begun and acknowledged
    no-answers  nor does a read return any data
    any         only the promises that always hold
"""

import json
import math
import sys
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

from record import JUNK, ZEROS, marks
from register import Access, first_unexplained

LONGEST_STEADY_CALL_SECONDS, LONG_PHASE_SECONDS = 30, 5
EXPECTATIONS = "steady", "patient", "handover", "heir", "no-writes", "no-answers", "any"


class Call(NamedTuple):
    volume: str
    gateway: str
    kind: str
    first: int
    count: int
    start: float
    end: float
    outcome: str
    value: object  # a write's id, or a read's list of them
    connection: float = 0  # when it was opened


def latest(turns, moment):
    """The last `moving` or `holder` mark before a moment."""
    return next((turn for turn in reversed(turns) if turn[0] <= moment), [0, "none"])


def is_fenced(call, turns):
    turn = latest(turns, call.start)
    return turn[1] == "holder" and turn[3] != call.gateway


def is_deposed(call, turns):
    """Was the volume on the move, or another gateway's, at any moment of the call?"""
    return any(
        turn[1] == "moving" or turn[1] == "holder" and turn[3] != call.gateway
        for turn in [latest(turns, call.start), *(turn for turn in turns if call.start <= turn[0] <= call.end)]
    )


def is_heirs_call(call, write, turns):
    """Did a later holder of the exclusive volume make this call, once the unanswered write's sender had lost it?

    A reader or a standby is no heir: a dead write may still surface over what it has read.
    """
    turn = latest(turns, call.start)
    if turn[1] == "moving" or turn[1] == "holder" and turn[3] != call.gateway:
        return False
    if call.gateway != write.gateway:
        return turn[1] == "holder" and turn[0] > write.start

    has_moved = any(t[1] == "holder" and t[3] != write.gateway and write.start < t[0] < call.start for t in turns)
    has_reconnected = write.outcome == "lost" and write.end < call.start and latest(turns, write.end)[1] != "moving"
    return has_moved or has_reconnected


def check_units(calls, exclusive, turns):
    units, reads, overwrites, unanswered = defaultdict(list), defaultdict(list), defaultdict(list), []
    for call in calls:
        if call.kind == "write" and is_fenced(call, turns):
            if call.outcome == "ok":
                yield "fence", f"a deposed gateway acknowledged {call}"
        elif call.outcome == "ok":
            values = call.value if call.kind == "read" else [call.value] * call.count
            for index, value in enumerate(values, call.first):
                units[index].append(Access(call.start, call.end, call.kind == "write", value))
                (reads if call.kind == "read" else overwrites)[index].append(call)
        elif call.kind == "write":
            unanswered.append(call)
    for unit_calls in *reads.values(), *overwrites.values():
        unit_calls.sort(key=lambda call: call.end)
    for write in unanswered:
        for index in range(write.first, write.first + write.count):
            # It must not surface once the heir has read the unit.
            later = [read for read in reads[index] if exclusive and read.start > write.start]
            settling = next((read for read in later if is_heirs_call(read, write, turns)), None)
            end = settling.end if settling else math.inf

            # The search alone would let it take effect between that read's own moment and its end.
            shows_it = lambda read: read.value[index - read.first] == write.value
            if write.value and settling and not shows_it(settling):
                if late := next((read for read in later if read.start > end and shows_it(read)), None):
                    yield "order", f"unit {index}: {write} surfaced in {late}, after the heir's {settling}"

            # Nor may it land on top of a write of the heir's, whether or not the heir has read the unit.
            newer = (call for call in overwrites[index] if exclusive and call.start > write.start)
            if overwrite := next((call for call in newer if is_heirs_call(call, write, turns)), None):
                end = min(end, overwrite.end)
                if late := write.value and next((it for it in later if it.start > overwrite.end and shows_it(it)), None):
                    yield "order", f"unit {index}: {write} surfaced in {late}, on top of the heir's {overwrite}"
            units[index].append(Access(write.start, end, True, write.value, certain=False))
    for index, accesses in units.items():
        if culprit := first_unexplained(accesses):
            before = sorted(access for access in accesses if access.start <= culprit.end)[-6:]
            source = [access for access in accesses if access.writes and access.value == culprit.value][-1:]
            yield (
                "junk" if culprit.value == JUNK else "order",
                f"unit {index}: {culprit}, written by {source}, after {before}",
            )


def check_blocks(calls, units_per_block):
    """A read that sees a write in one unit of a block must see nothing older in another that the write covered.

    Two concurrent writes may take either order, but the same one in all the units of a block that both cover.
    """
    writes = {call.value: call for call in calls if call.kind == "write" and call.value}
    zeroings = defaultdict(list)
    for call in calls:
        if call.kind == "write" and not call.value:
            for index in range(call.first, call.first + call.count):
                zeroings[index].append((call.start, call.end if call.outcome == "ok" else math.inf))
    for read in calls:
        if read.kind == "read" and read.outcome == "ok" and read.count > 1:
            blocks = defaultdict(list)
            for index, value in enumerate(read.value, read.first):
                if value in writes:
                    blocks[index // units_per_block].append((index, writes[value]))
            for index, value in enumerate(read.value, read.first):
                for _, new in blocks.get(index // units_per_block, []) if value == ZEROS else []:
                    zeroed = any(start <= read.end and end >= new.start for start, end in zeroings[index])
                    if 0 <= index - new.first < new.count and not zeroed:
                        yield "torn", f"unit {index}: {read} saw old zeros amid {new}"
            for block in blocks.values():
                seen = {write for _, write in block}
                for new in seen:
                    for index, old in block:
                        if old.outcome == "ok" and old.end < new.start and 0 <= index - new.first < new.count:
                            yield "torn", f"unit {index}: {read} saw only a part of {new}"

                hides = {(top, below) for below in seen for index, top in block if 0 <= index - below.first < below.count}
                if mixed := [(one, other) for one, other in hides if one.value < other.value and (other, one) in hides]:
                    yield "torn", f"{read} saw a mix of {mixed[0][0]} and {mixed[0][1]}"


def check_phase(name, expectation, begin, end, calls, turns, onlookers):
    assert expectation in EXPECTATIONS, expectation
    ended = [call for call in calls if begin <= call.end < end]
    within = [call for call in ended if call.start >= begin and call.outcome == "ok"]
    errors = [call for call in ended if call.outcome.startswith("error")]
    lost = [call for call in ended if call.outcome == "lost"]
    slowest = max((min(call.end, end) - max(call.start, begin) for call in calls), default=0)
    print(
        f"{name:50} {expectation:10} {len(within):8} ok {len(errors):5} errors {len(lost):5} lost   slowest {max(slowest, 0):5.2f} s"
    )
    if expectation in ("handover", "heir"):
        errors = [call for call in errors if call.gateway in onlookers or not is_deposed(call, turns[call.volume])]
    if expectation != "any" and errors:
        yield "error", f"{name}: {errors[0]}"
    if expectation == "steady":
        if lost or slowest > LONGEST_STEADY_CALL_SECONDS or slowest == end - begin >= LONG_PHASE_SECONDS:
            yield "progress", f"{name}: {len(lost)} calls lost, and the slowest took {slowest:.1f} s"
    if expectation in ("steady", "heir"):
        for volume in turns:
            if {call.kind for call in within if call.volume == volume} != {"read", "write"}:
                yield "progress", f"{name}: {volume} was not both read and written"
    for call in within:
        wrote, read = call.kind == "write" and call.value, call.kind == "read" and any(call.value)
        if (wrote and expectation.startswith("no-")) or (read and expectation == "no-answers"):
            yield "quorum", f"{name}: answered without a quorum: {call}"


def violations(history):
    calls = [Call(*json.loads(line)) for file in Path(history).glob("calls-*") for line in open(file)]
    all_marks = marks(history)
    volumes = {mark[2]: mark[3:] for mark in all_marks if mark[1] == "volume"}
    changes = [mark for mark in all_marks if mark[1] in ("moving", "holder", "sharing")]
    turns = {volume: [mark for mark in changes if mark[2] == volume] for volume in volumes}
    onlookers = {mark[2] for mark in all_marks if mark[1] == "onlooker"}
    phases = [mark for mark in all_marks if mark[1] == "phase"]
    for (begin, _, name, expectation), (end, *_) in zip(phases, phases[1:] + [[math.inf]]):
        yield from check_phase(name, expectation, begin, end, calls, turns, onlookers)
    yield from (("progress", f"never answered: {call}") for call in calls if call.outcome == "open")
    if not any(call.kind == "read" and call.outcome == "ok" and any(call.value) for call in calls):
        yield "progress", "no read returned data, so nothing was checked"
    for volume, (unit, block, access) in volumes.items():
        own = [call for call in calls if call.volume == volume]
        for kind, text in (
            *check_units(own, access == "exclusive", turns[volume]),
            *check_blocks(own, int(block) // int(unit)),
        ):
            yield kind, f"{volume}: {text}"
    unanswered = sum(call.kind == "write" and call.outcome != "ok" for call in calls)
    print(f"{len(calls)} calls on {sum(call.count for call in calls)} units; {unanswered} writes without an answer")


def passes(history):
    found = defaultdict(list)
    for kind, text in violations(history):
        found[kind].append(text)
    for kind, texts in found.items():
        print(f"VIOLATED {len(texts)} times: {kind}", *(text[:1500] for text in texts[:4]), sep="\n    ")
    print("the history is broken" if found else "the history is clean")
    return not found


if __name__ == "__main__":
    sys.exit(0 if passes(sys.argv[1]) else 1)
