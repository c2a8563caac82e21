# 2211: A reader starves a distant sharer

**Found by** reading, as the threat model's limits say.

**How it shows.** A sharer's write does not end for as long as the attack lasts. That takes a lying reader or sharer that has each log closed, and a victim that needs over 50 ms for its rounds.

**Cause.** Any client of a shared volume may have its log closed, and a log need stay open for only 50 ms.

**Fix.** A correct reader doubts an entry for a second before it asks for a close, and doubles that with each log in a row. The manager now demands the same of every reader, up to 32 s, and ignores an earlier wish.

**Cost.** A reader that needs a close may wait that long for it, which is no longer than until the routine close. A lying *writer* can still have each log closed after 50 ms, but may destroy the data anyway.

**Test.** `a_distant_sharer_writes_beside_a_reader_that_has_each_log_closed`.
