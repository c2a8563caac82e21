# 2211: A reader starves a distant sharer

**Found by** reading, as the threat model's limits say.

**How it shows.** A sharer's write does not end for as long as the attack lasts. That takes a lying reader or sharer that has each log closed, and a victim that needs over 50 ms for its rounds.

**Cause.** Any client of a shared volume may have its log closed, and a log need stay open for only 50 ms.

**Open.** An untried fix is to let a log that is closed without being full stay open twice as long the next time.

**Test.** `a_distant_sharer_writes_beside_a_reader_that_has_each_log_closed`, expected to fail. It passes with a latency of 1 ms in place of 100.
