"""Is the history of one register linearizable? It starts at zero. Only zero is ever written twice.

The search walks through time, and keeps every state that some order of the calls so far could have led to: the value,
and which of the calls in progress have already taken effect.
"""

import math
from typing import NamedTuple


class Access(NamedTuple):
    start: float
    end: float  # the last moment at which it can take effect
    writes: bool
    value: int
    certain: bool = True  # a write without an answer may also never take effect


def first_unexplained(accesses):
    """Returns the first access that no order explains, or None."""
    seen = {access.value for access in accesses if not access.writes}
    accesses = [access for access in accesses if access.certain or access.value in seen]
    events = [(access.start, False, i) for i, access in enumerate(accesses)]
    events += [(access.end, True, i) for i, access in enumerate(accesses) if access.end < math.inf]
    states, running = {(0, frozenset())}, {}
    for _, ends, i in sorted(events):
        access = accesses[i]
        if not ends:
            running[i] = access
            if not access.writes:
                states = {(value, done | {i} if value == access.value else done) for value, done in states}
            continue
        reached = reach(states, running, i, seen)
        states = {(value, done - {i}) for value, done in reached if i in done or not access.certain}
        del running[i]
        if not states:
            return access
    return None


def reach(states, running, goal, seen):
    """All states that the running writes lead to. Nothing need happen after `goal` has, since it can still happen later."""
    reached, frontier = set(states), [state for state in states if goal not in state[1]]
    if not frontier:
        return reached
    # A write that nobody reads can hide just before any other, so that is taken for granted.
    hidden = {i for i, access in running.items() if access.writes and access.value not in seen}
    steps = []
    for i, access in running.items():
        if access.writes:
            readers = {j for j, other in running.items() if not other.writes and other.value == access.value}
            steps.append((i, access, readers, hidden | readers | {i}))
    while frontier:
        _, done = frontier.pop()
        for i, access, readers, effect in steps:
            # A write comes before the goal only to be read, or to be out of the way.
            worthwhile = i == goal or not readers <= done or (access.certain and i not in hidden)
            if i not in done and worthwhile and (state := (access.value, done | effect)) not in reached:
                reached.add(state)
                if goal not in state[1]:
                    frontier.append(state)
    return reached
