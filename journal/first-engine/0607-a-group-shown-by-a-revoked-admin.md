# 0607. N607: a revoked admin got past a back-up from before the first volume

**How it showed.** In a test of the manager. That back-up is restored while the servers are away. An admin that was revoked since runs a plain `resume`, which waits for no server, since none holds data.
It then shows the manager the true record of a group, and can add a server of its own (P58).

**Cause.** [S2's rule](0132-a-manager-without-its-database.md) takes a manager that has groups and may sign for one that has heard most of them. This one got its first group after the recovery.

**Fix.** The first group that a manager is shown always begins a recovery, whose end waits for the members.

**Test.** `a_revoked_admin_gains_nothing_by_showing_a_group_to_a_back_up_without_any` fails without the fix and passes with it.

**Cost.** An admin who resumes such a back-up before any server has reported must resume it once more.
