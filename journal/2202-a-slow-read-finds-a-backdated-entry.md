# 2202: A slow read finds a backdated entry

**Found by** a seed of the simulator ([1686](1686-stalls-that-the-long-checks-found.md)). An independent test of the suspected bugs, by a model, then showed it on real processes.

**How it showed.** One slow read of a shared volume returned a liar's write, and all later reads returned data from before that liar was attached. That took two lying sharers, and no faulty server.

**Cause.** A read's answers are of different ages. A late one can show an entry with a low timestamp, while the early ones have missed a higher write that ended before the liar was attached.

**Fix.** A liar's write has no beginning but its attachment. So a reader remembers the latest attachment whose entry it has found in this log, and starts again when it meets a later one. The new attempt sees all that had ended before that attachment.
An entry that q members name as their highest needs no such check. The simulator's judge dates a liar's write from its attachment again.

The first idea was to ask once more after each descent. But a slow first round needs no descent, and the second pass can be deceived like the first, so a reader of a hot block might never end.

**Cost.** A read that meets a write in flight may start again, at most once for each writer and log.

**Test.** `a_slow_read_returns_no_write_of_a_liar_that_later_reads_miss`, with the mutant `trusts_newcomers`.
