# 4004: A timer admitted blank disks

**Found by** an independent test of suspected losses, by a model, on real processes.

**How it showed.** Three servers ran without their disks for ten minutes. The waiting writes were then acknowledged, and were gone when the admin mounted the disks, as the status advised (P401).

**Cause.** The manager took ten minutes without the former disks for proof that they were lost.

**Fix.** The timer is gone. Only `server accept-disk` lets such a disk in, and `status` names that command. See [4000](4000-a-group-signs-with-at-most-f-changed-disks.md), which has the cost and the attempts that failed.

**Tests.** `no_time_lets_a_second_blank_disk_in`, `a_disk_that_is_kept_out_is_not_replaced_and_waits_for_the_word_that_the_status_names`, and the search `putting_true_disks_back_loses_no_write`.
