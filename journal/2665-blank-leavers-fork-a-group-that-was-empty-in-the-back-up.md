# 2665: Blank leavers fork a group that was empty in the back-up

**Found by** an independent test of the operator's tools, by a model, on real processes.

**How it showed.** As in [2423](2423-blank-leavers-fork-a-group.md), but the volume was first written after the back-up. It was unreadable for good, with all its true members up.

**Cause.** Any admitted disk counted as whole in a group that had no data by the back-up's record, and so vouched for that record.

**Fix.** Of the m members that vouch, 2f+1 must remember the group. They have had their disks since the logs of its volumes were made, or they have data of it.
A group without a volume has no log. There, a member does not count if it has met a restored manager with a blank disk.

**Cost.** After a forced `resume`, an empty group with fewer than 2f+1 of its disks is left alone until the manager restarts.

**What remains,** by reading: that restart forgets which disks were blank, so a group without any volume in the back-up can still fork then.

**Tests.** `blank_leavers_do_not_vouch_for_a_group_that_was_empty_in_the_back_up`, and `blank_leavers_fork_a_group_that_was_empty_in_the_back_up.py`.
