# 2665: Blank leavers fork a group that was empty in the back-up

**Found by** an independent test of the operator's tools, by a model, on real processes.

**How it showed.** As in [2423](2423-blank-leavers-fork-a-group.md), but the volume was first written after the back-up. It was unreadable for good, with all its true members up.

**Cause.** Any admitted disk counted as whole in a group that had no data by the back-up's record, and so vouched for that record.

**Fix.** Of the m members that vouch, 2f+1 must remember the group. They have had their disks since the logs of its volumes were made, or they have data of it.
A group without a volume has no log. There, a member does not count if it has met a restored manager with a blank disk.

**Cost.** After a forced `resume`, an empty group with fewer than 2f+1 of its disks is left alone until the manager restarts.

**What stayed open** until [3062](3062-frozen-and-retired-groups.md). A group without any volume in the back-up could still fork after a forced `resume`. It did if the manager restarts, which forgets which disks were blank, or if a new volume is placed in it, whose log then vouches for it.

We tried what storing the blank disks would give, by leaving the manager running. A drain of one of those servers made no progress in 30 minutes, and a new volume forked the group all the same.
To keep new volumes out too would leave a small cluster whose disks are truly lost without any group, for good. A cure needs a way to retire an empty group, so that a group with a new id takes its place.

**Tests.** `blank_leavers_do_not_vouch_for_a_group_that_was_empty_in_the_back_up`, and `blank_leavers_fork_a_group_that_was_empty_in_the_back_up.py`. The former's case without a volume had put the later volume into a new group, and now uses the empty one.
`blank_leavers_do_not_vouch_for_an_empty_group_after_a_restart` and `a_new_volume_does_not_vouch_for_an_empty_group_of_blank_leavers` failed until then.
