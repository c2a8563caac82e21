# 0571. N571: a late delete got past a start on an old copy

**How it showed.** As [N364](0364-a-restore-set-the-count-back.md), but no server had heard of the lost changes, so no recovery began. The late delete destroyed the next volume of that name.

**Cause.** The count of changes leapt only at the end of a recovery.

**Fix.** It leaps in every term. A start first logs an empty change under the old count, so a request that was stamped before an ordinary restart or a change of leader is still applied. A stamp of a lost history
names a number that the log never gets.

**Tests.** `a_late_delete_is_refused_by_an_old_copy_that_no_server_can_tell` fails without the fix and passes with it. `a_change_outlasts_restarts_of_the_manager_unless_it_is_overtaken` passes either way.

**Cost.** One row for each start, among the 32,768 that the log keeps.
