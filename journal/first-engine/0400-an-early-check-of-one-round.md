# 0400. N400: a block changed after an early read whose check had one round

**How it showed.** In a story, with one fault at a time. A dead write B is pending at members 0 to 3, and member 4 is rebuilding it for a Vouch
from before the takeover. A new holder that cannot reach 0 and 1 makes an [early read](0162-reads-with-2f-servers-down.md). Members 4 and 5
report nothing pending, and then member 4 gets B. Member 3 is rolled back, is soon in sync again, and reports nothing pending. Then member 2 lies, and
says the same. The holder returns A, the liar finishes B, and the holder's next read returns B.

**Cause.** The check added up reports from different moments, as [0340](0340-a-piece-outlived-its-disk.md) suspected.

**Fix.** As in a close, a member counts only if it has confirmed both before and after one common moment, in the same incarnation.

**Test.** `a_dead_write_that_moves_between_members_during_the_check_is_not_missed` failed before the fix. The mutant is `early_read_has_one_round`.

**Changed test.** The liar of the takeover stories (`hide`) now reports nothing pending even if it holds the write, which makes it a better liar.

**Cost.** An early read takes four rounds instead of three. If a member that it needs restarts between the check's rounds, it is tried again after its 3 s.
No format changes, and nothing was timed.
