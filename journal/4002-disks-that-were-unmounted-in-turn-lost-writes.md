# 4002: Disks that were unmounted in turn lost writes

**Found by** an independent test of suspected losses, by a model, on real processes.

**How it showed.** Three of six servers started without their disks, five seconds apart. The guest's writes were acknowledged, and were gone when the disks were mounted (P67, P401).

**Cause.** Blank disks were admitted while the group could rebuild them, so the first two were. No admission can be taken back, and with the three others they were a quorum. The same two lost a log in [2624](2624-new-logs-were-made-on-blank-disks.md).

**Fix.** A group admits at most f changed disks at a time. See [4000](4000-a-group-signs-with-at-most-f-changed-disks.md), which has the cost and the attempts that failed.

**Tests.** `a_rebuilt_disk_counts_as_changed_while_another_member_is_away`, `a_volume_opens_after_two_blank_disks_have_given_way_to_the_true_ones`, and the search `putting_true_disks_back_loses_no_write`.
