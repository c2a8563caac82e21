# 0174. T4: `StoneworkNoLeader` did not fire for one of several clusters

When all managers of one cluster were down, its series `stonework_manager_leads` was missing. The rule's `absent()` was false
all the same, because another cluster had the series.

**The fix.** The alert also fires for a cluster in which no target of the job `stonework-manager` is up.

**The test.** A case in `deploy/alerts.test.yml` with two clusters, which fails with the old rule.

**The cost.** With several clusters, the managers' job must have the name that OPERATING.md gives it, as `StoneworkNodeUnreachable` needs already.
