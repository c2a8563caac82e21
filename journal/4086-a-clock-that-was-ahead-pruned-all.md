# 4086: A clock that was ahead once pruned all older back-ups

**Who found it.** An independent test of back-ups, by a model.

**How it showed.** With `keep_within = "7d"`, one back-up under a manager whose clock was a month ahead deleted all the others.

**The cause.** Age was counted from the newest back-up's time alone.

**The fix.** It counts from the newest back-up that is not in the future by the pruner's clock. Our first fix took the earlier of the newest's time and the pruner's. In 4 of 3,000 seeds of the model, that let a back-up go that was within `keep_within` of the newest's true time. A back-up's own time is the later of its snapshot's and the bucket's, and one in the future is replaced by a later back-up's, so that it does not stop pruning for good. A chain also goes only if no number is hidden between it and the next, or the next is old too.

**The cost.** A bucket that has been copied has new times, and so keeps all for another `keep_within`. If the manager and the pruner share one wrong clock, only S3's check of a signature's time protects the back-ups.

**The test.** `a_clock_that_is_ahead_once_neither_prunes_all_nor_stops_pruning`.
