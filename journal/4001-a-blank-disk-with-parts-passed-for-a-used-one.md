# 4001: A blank disk with parts passed for a used one

**Found by** an independent test of the logs, and again by one of suspected losses, by a model, on real processes.

**How it showed.** Three of eight servers started without their disks. One reported three seconds late, or restarted once more. All three were admitted, and writes were lost when the disks were mounted (P67, P401).

**Cause.** A disk counted as blank only if it stored no parts. A server that is not admitted learns records from hosts, and had rebuilt parts of its other groups.

**Fix.** A disk is changed if it is not the one of the server's last admitted run, whatever it stores. See [4000](4000-a-group-signs-with-at-most-f-changed-disks.md), which has the cost and the attempts that failed.

**Tests.** `no_time_lets_a_second_blank_disk_in`, and the search `putting_true_disks_back_loses_no_write`.
