# 0334. N334: two liars in turn could have a good disk set aside

**How it showed,** in a unit test. A member starts, and reaches only a liar, which says that its disk has missed a start. The liar is replaced. Later another server lies, and says
the same. That made f+1, so the member quarantined a good disk: a second fault beside that liar.

**Cause.** A new epoch forgot that the replaced peer had responded, but not what it had said.

**Fix.** It forgets both, also for a peer with a new key. That costs nothing.

**Test.** `a_liar_that_has_been_replaced_does_not_help_the_next_to_make_a_disk_stale` fails without the fix.
