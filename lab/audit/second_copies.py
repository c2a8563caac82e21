"""Which of a sharer's writes its gateway may refuse as a second copy, by the rule in docs/GUESTS.md.

Only a connection that was lost after a write to that place excuses an error for data, and only one. A connection that is still
open excuses an equal write. The recorded clients send sharers no flush, and never write the same data twice, so that means zeros.

Marks:  disconnected CONNECTION   the gateway has read its NBD_CMD_DISC, and has hung up
        lost CONNECTION           it has ended in any other way
"""

import math
from collections import defaultdict
from collections.abc import Iterator
from typing import Any, NamedTuple

EIO = "error 5"
# The gateway forgets a write once it has answered so many later ones on that connection.
REMEMBERED_WRITES = 256
# A client that awaits no reply learns within this time that its connection is lost.
NOTICE_SECONDS = 30


class Call(NamedTuple):
    attachment: object
    connection: float  # when it was dialled
    kind: str
    first: int
    units: int
    start: float
    end: float
    outcome: str
    value: object  # 0 for a trim or zeros


class Connection:
    def __init__(self) -> None:
        self.calls: list[Call] = []
        self.lost_at = self.disconnected_at = math.inf

    def served_at(self) -> float:
        """The last moment at which it is known not to have been lost."""
        return max((call.start for call in self.calls if call.outcome == "ok"), default=-math.inf)

    def was_lost_by(self, moment: float) -> bool:
        """A gateway that has stopped serving a connection hangs up only when the calls in hand have ended."""
        idle_from = max(moment, *(call.end for call in self.calls if call.start < moment + NOTICE_SECONDS))
        return self.served_at() < moment and self.lost_at < idle_from + NOTICE_SECONDS

    def is_remembered(self, write: Call, moment: float) -> bool:
        # Answers that come after the loss make the gateway forget nothing.
        until = min(moment, self.served_at())
        later = sum((it.kind, it.outcome) == ("write", "ok") and write.end < it.start and it.end < until for it in self.calls)
        return moment < self.disconnected_at and (write.outcome != "ok" or later < REMEMBERED_WRITES)

    def excuses(self, write: Call, refused: Call) -> bool:
        """The write is this connection's, and has the place of the refused one."""
        if write.connection == refused.connection or write.start > refused.end:
            return False
        return (not refused.value or self.was_lost_by(refused.end)) and self.is_remembered(write, refused.start)


def excused(calls: list[Call], marks: list[list[Any]]) -> Iterator[int]:
    """The indices of the calls whose EIO the rule allows."""
    connections: defaultdict[float, Connection] = defaultdict(Connection)
    for at, what, *details in marks:
        if what == "lost":
            connections[details[0]].lost_at = min(at, connections[details[0]].lost_at)
        elif what == "disconnected":
            connections[details[0]].disconnected_at = at

    by_place: defaultdict[tuple, dict[int, Call]] = defaultdict(dict)
    for index, call in sorted(enumerate(calls), key=lambda each: each[1].end):
        connections[call.connection].calls.append(call)
        if call.kind == "write":
            by_place[call.attachment, call.first, call.units, bool(call.value)][index] = call

    for alike in by_place.values():
        blamed: set[float] = set()
        errors = 0
        for index, refused in alike.items():
            if refused.outcome != EIO:
                continue
            causes = {it.connection for it in alike.values() if connections[it.connection].excuses(it, refused)}
            blamed |= causes
            if causes and (not refused.value or errors < len(blamed)):
                errors += 1
                yield index
