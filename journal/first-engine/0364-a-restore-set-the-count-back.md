# 0364. N364: a late command got past a restore

**How it showed.** In a test of the manager. A delete was stamped, and the manager was restored from an older copy. The admin deleted the volume and made another of that name. Once the count of changes had reached the stamp again, the first delete was applied.
On real processes that takes a command which is paused for all that time, and then sends its request again. This was left of L9.

**Cause.** The restored manager gave out the numbers of the lost changes a second time.

**Fix.** After a recovery the count leaps to the new term, like the manager's other counters. The request that ends the recovery keeps its old number, so that it may still be sent again.

**Test.** `a_late_delete_is_refused_though_a_restore_has_set_the_count_back` fails without the fix and passes with it.

**Cost.** None.

A start on an old copy that no server can tell from the newest begins no recovery. That was [N571](0571-an-unnoticed-old-copy-set-the-count-back.md).
