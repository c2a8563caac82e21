# 4490: The alert for full disks fires on garbage

**This bug is open.** No fix was tried.

**Found by** an independent test of the operator's tools, by a model. Guests overwrote their data in a cluster that was two thirds full. The share of used slots rose from 0.57 to 0.88, and `StoneworkDiskFilling` fired, whose runbook says to add servers.

**The cause** (only read, and not proved). The rule uses the slots in use, which include the garbage that loans allow.

**The proposed fix.** Export the manager's fill of each server, and alert on that.

**The test.** `the_alert_for_full_disks_fires_on_garbage.py`, in `lab/reproducers/finds/open/`. It showed in both of its finder's plays, and in neither of two by somebody else.
