# 2669: A restore forgets a revocation behind a trace

**Found by** an independent test of the fixes to rights, by a model, on real processes.

**How it showed.** A server was revoked after the back-up, and the manager restarted once. It was restored and resumed by force while the servers were away. When they returned, the revoked key worked.

**Cause.** A report shows only the newest revocation, and one from before the last recovery begins no other. So nobody asked for the earlier ones. Since [2405](2405-one-server-refuses-a-restored-manager.md) the newest is usually the trace of a start. Before, it took two revocations.

**Fix.** A manager that has ever recovered asks each server for all its revocations, once on each link.

**Cost.** Those servers then show as many revocations at each start as they are sent.

**Tests.** `servers_that_return_after_a_forced_resume_show_all_their_revocations`, and `a_restore_forgets_a_confirmed_revocation_behind_a_trace.py`, also with `host`.
