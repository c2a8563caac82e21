# 0341. N341: an early read could be answered after the close had begun to rewrite

**How it showed.** By reading the code of [H22](0162-reads-with-2f-servers-down.md). It was never seen in a run.

**Cause.** An early read is safe only while the close has read nothing. One thread gets the last list, and the others hear of that a moment later. In between, the close could read A, a dead write B could be finished,
another thread's early read could return B, and the rewrite would then bring A back.

**Fix.** A thread looks at the shared state of the close before it answers an early read. If the lists are in, the read starts again as an ordinary one.

**Test.** `an_early_read_that_ends_after_another_thread_has_had_the_lists_is_not_answered` fails without the fix. It shows the answer, and not the whole schedule, since the simulator's clients have one thread.

**Cost.** None.
