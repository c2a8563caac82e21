# 2806: A guest that started beside 2f dead servers never writes, though both are replaced

**Found by** an independent test of the fix of [2801](2801-a-writer-that-only-read-opened-its-volume-too-soon.md), by a model, on real processes. The fix of [2623](2623-a-writer-that-came-and-went-left-a-volume-unreadable.md) caused it.

**How it shows.** Two of six servers die, and a guest starts on a detached volume. Both are then replaced, or get new disks. The guest reads, and its writes wait for good (P7, P26, P27).
`volume salvage --force` frees it, and loses nothing despite its warning.

**Cause.** The log without room that the guest reads has the two as members, and only a quorum can end it. With spare servers, the log is made on those.

**Open.** No fix has been tried. Ending that log with fewer members would let the others and a liar show a detached reader old contents, which is why it takes an admin's consent.

**Test.** `lab/reproducers/finds/suspects/a_guest_that_started_beside_2f_dead_never_writes_after_their_replacement.py`, which is expected to fail.
