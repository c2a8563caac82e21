# 2020: A refused write shows through a merge

**Found by** a model that read the holder's refusals for ways in which a write takes effect twice. A test then showed it.

**How it showed.** A holder is deposed amid a write to holes, and another tenant takes the room. The write is refused. Yet a block has its bytes, after the guest has trimmed one sector there.
The gateway takes that block for unwritten, and would write it again.

**Cause.** A change of a part of a unit is merged with every change that has begun. The unit's contents are kept for as long as any such change waits, and they outlasted the deposition and the refusal.

**Fix.** A deposition takes the interrupted changes back out of those contents, and the next tenure reads them again before it begins anything. The price is one read for each such unit.

**Not chosen.** Refusing every later change of that unit would fail trims of holes. Reading again at each review of the backlog was built first, but by reading it could deadlock: a read may wait for the writer that the review holds up.

**Test.** `a_refused_write_does_not_show_through_later_changes_of_one_sector`, and the mutant `merges_refused_writes`. Its first form passed without the fix, since a change that is queued before the review is dropped too. The change must arrive while the write awaits its verdict.
