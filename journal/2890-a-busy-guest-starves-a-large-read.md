# 2890: A busy guest starves a large read

**Found by** an independent test of the core, by a model, on real processes.

**How it showed.** With no fault, a reader on a link of 100 Mbit/s asked for 32 MiB that nobody wrote. Alone that took 3 s. Beside a guest that wrote 1.5 MiB/s elsewhere, it had no answer after 40 s (P7, P42).

**Cause.** A read or a block status had to begin and end in one log. Each close threw away all that it had fetched, as it did for writes in [2602](2602-a-sharers-large-write-starves-behind-its-small-ones.md).

**Fix.** A request that has once found a log open reads no later log. It returns what the commits have, and no close interrupts that. Every later log is younger than the request, so its initial value was the volume's at a moment during the request.
A request that is interrupted before any quorum has answered it first asks 2f+1 members whether the next log is open, since those answers are short.

That replaces two narrower rules. One let a request pass over entries in doubt after a close ([2302](2302-a-dead-sharers-write-lands-on-a-later-acknowledged-one.md)), and the other read a restless block from the commit ([2702](2702-two-reads-disagree-on-the-order-of-two-sectors.md)).

| option | why not |
|---|---|
| Keep the pieces of 1 MiB that are complete | One piece can outlast a log too, and the others clog the link. |
| Read the commit after any close | The reader may have heard late of a close from before its request, and would miss the next log's writes. |
| Lay the old log's entries over a later commit | A write to a block could be seen in part. |
| Put closes off for a slow read | Any reader could then stall the writers. |

**Cost.** The first attempt's data are still thrown away, and the script's read now takes 5.1 to 5.4 s. A request that is interrupted in its first round takes one more round trip.

**What remains** is [2891](2891-a-near-sharer-starves-a-distant-one.md).

**Tests.** `a_large_read_that_outlasts_each_log_ends`, the stories in `overtaken_reads` with the mutants `reads_every_log` and `trusts_any_later_commit`, and `lab/reproducers/finds/suspects/a_busy_guest_starves_a_readers_large_read.py`.
