# 2405: One server refuses a restored manager

**Found by** an independent test of the fixes to restores, by a model, on real processes.

**How it showed.** The lost manager's last start reached only one server. After a restore with a slow clock, all seems well. Once another server dies, a volume cannot be opened.

**Cause.** The manager [believes a higher term](2338-a-restore-with-a-slow-clock-stops-every-volume.md) only from f+1 servers, so the one refuses every proposal.

**Fix.** Each term signs a trace, which the servers keep as they do revocations. Its number is a multiple of the term, so one server can prove that the term was used, and the manager begins a higher one.

| option | verdict |
|---|---|
| Believe one server, once in each recovery | A liar could drive the terms ahead of every clock, or use them up. |
| A signature in each promise | It changes both protocols and the disks' rows. |
| A trace | Chosen. No format changes, and a snapshot from before any start now finds that it is old. |

**Cost.** Each start has every server write its file of revocations, and adds a row to the database. A start on a snapshot from before an earlier start now needs `resume`.
So does the old manager, if it comes back after a restored one has run. The story `interrupted_recovery` of the strict check had expected it to go on unasked, and now demands that it recovers.

**Open.** A server that the lost steward reached, but that never reached the lost manager, has the promise and no trace. The word of f+1 still counts for that, so the bug shows as before. The cure is the signature in each promise.

**Tests.** `a_term_that_has_reached_one_server_is_outbid`, and `one_server_refuses_a_restored_manager_for_good.py`. `a_term_that_one_server_has_promised_without_its_trace_is_outbid` is expected to fail.
