# 2467: Too many reads of hot blocks take three rounds

**Found by** an independent test of the fix of [2302](2302-a-dead-sharers-write-lands-on-a-later-acknowledged-one.md), by a model, on real processes. That fix caused it.

**How it shows.** `stonework-lab hot` demands that 99% of the reads take at most two rounds. With 32 to 1,000 clients on 16 blocks the finder measured 97.96 to 99.09%, against at least 99.71% before. On one block it was 83 and 90%, against 99.4%.

**Cause, by reading.** An entry in flight that one or two members name is now fetched and written back. It looks just like a dead writer's.

**Open.** The fix stays, since the bug that it cures loses data. No cure has been tried.

**Test.** `too_many_reads_of_hot_blocks_take_three_rounds.py`, which is expected to fail.
