# 2467: Too many reads of hot blocks take three rounds

**Found by** an independent test of the fix of [2302](2302-a-dead-sharers-write-lands-on-a-later-acknowledged-one.md), by a model, on real processes. That fix caused it.

**How it shows.** `stonework-lab hot` demands that 99% of the reads take at most two rounds. With 32 to 1,000 clients on 16 blocks the finder measured 97.96 to 99.09%, against at least 99.71% before. On one block it was 83 and 90%, against 99.4%.

**Cause, by reading.** An entry in flight that one or two members name is now fetched and written back. It looks just like a dead writer's.

**Fix.** By the time that the reader fetches such an entry, its writer has usually stored it. So the reader hears the rest of the answers to its fetch, and writes nothing back if q members have the entry.
It also no longer starts again for a writer that was attached before itself, or that it has met in an earlier log.

**Cost.** A fetch waits for q answers in place of k, for at most 5 ms or as long again as it has taken.

**Tests.** `a_read_that_meets_a_write_in_flight_takes_two_rounds`, and `a_fetched_entry_needs_no_write_back_only_if_five_members_have_it` with the mutant `few_keepers`.
`too_many_reads_of_hot_blocks_take_four_rounds.py` measures the share, which depends on the machine's load. Its command gave 95.6 and 96.6% before the fix, and at least 99.3% in three runs with the first half of it, alternately on one busy machine.
