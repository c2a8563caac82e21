# 2461: A salvage presumed that a server which was down had every segment

**Found by** reading the fix of 2141, by a model. An independent test of the operator's tools, by a model, showed it on real processes.

**How it showed.** Two servers lost their disks. A third, which was not in the log, had missed an overwrite and was down during the salvage. Reads of committed blocks then hung for good.

**Cause.** The salvage counted that server's column, and applied a write of which only three columns were left.

**Fix.** The presumption is deleted. Where that server's answer matters, the salvage waits until it is back or has been replaced. To presume the opposite would drop a write for a server that the admin has not given up.

**Cost.** That wait.

**Tests.** `a_salvage_waits_for_a_server_outside_the_log_that_may_have_a_segment`, and `a_salvage_beside_a_stopped_server_hides_committed_data.py`.
