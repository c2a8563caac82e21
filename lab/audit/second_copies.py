"""Which of a sharer's writes its gateway may refuse as a second copy, by the rule in docs/GUESTS.md.

The recorded clients send sharers no flush, and never write the same data twice. So only zeros can equal an earlier write.
"""

from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

EIO = "error 5"
# The gateway forgets a write once it has answered so many later ones on that connection.
REMEMBERED_WRITES = 256


class Write(NamedTuple):
    attachment: object
    connection: float  # when it was dialled
    first: int
    units: int
    start: float
    end: float
    outcome: str
    value: int  # 0 for a trim or zeros


def excused(writes: list[Write]) -> Iterator[Write]:
    """Zeros may be refused if they equal another connection's. Data may be refused once for each lost one that wrote there."""
    by_connection: defaultdict[tuple, list[Write]] = defaultdict(list)
    by_place: defaultdict[tuple, list[Write]] = defaultdict(list)
    for write in sorted(writes, key=lambda write: write.end):
        by_connection[write.attachment, write.connection].append(write)
        by_place[write.attachment, write.first, write.units, bool(write.value)].append(write)

    def may_cause(earlier: Write, refused: Write) -> bool:
        if earlier.connection == refused.connection or earlier.start > refused.end:
            return False
        made = [it for it in by_connection[earlier.attachment, earlier.connection] if it.outcome == "ok"]
        if earlier.outcome == "ok" and sum(earlier.end < it.start and it.end < refused.start for it in made) >= REMEMBERED_WRITES:
            return False
        return not refused.value or all(it.start < refused.end for it in made)

    for alike in by_place.values():
        blamed: set[float] = set()
        errors = 0
        for refused in (it for it in alike if it.outcome == EIO):
            causes = {it.connection for it in alike if may_cause(it, refused)}
            blamed |= causes
            if causes and (not refused.value or errors < len(blamed)):
                errors += 1
                yield refused
