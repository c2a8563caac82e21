# 2423: Blank leavers fork a group after a restore

**Found by** the search of [2400](2400-a-search-of-lost-managers.md), with the seeds 80 and 82.

**How it showed.** After a back-up, a group moved to other servers, and its leavers got new disks. The manager was resumed by force while the new members were away.
When those returned, it went on placing the group on the leavers, which had none of its data.

**Cause.** The blank leavers reported nothing newer, and so vouched for the back-up's record of the group. The planner changed that record, for example for a new address.
Its revision then leapt above that of the true record, which was ignored for good.

**Fix.** While the log of one of the group's volumes has not answered, only members that are whole vouch for the group. Nor is a group changed while a volume names a later epoch of it.

**Cost.** After a start, a group with fewer than m whole members is not repaired until its volumes' logs have answered.

**Test.** `a_group_is_found_again_though_a_blank_leaver_has_a_new_address`.
