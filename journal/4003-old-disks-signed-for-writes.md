# 4003: Old disks signed for writes

**Found by** an independent test of suspected losses, by a model, on real processes.

**How it showed.** Three servers were unmounted a second time, and started on what the first time had left beneath the mounts, or on old copies. Writes were lost when the true disks were mounted (P401).

**Cause.** Only blank disks were ever kept out. And only a disk that had never been admitted refused to sign, so old ones gave receipts and votes before the manager had heard of them.

**Fix.** Old disks count as blank ones do, and no run signs before its admission. See [4000](4000-a-group-signs-with-at-most-f-changed-disks.md), which has the cost and the attempts that failed.

**Tests.** `old_disks_are_kept_out_as_blank_ones_are`, `no_commit_rests_on_old_disks_that_have_yet_to_report`, and the search `putting_true_disks_back_loses_no_write`.
