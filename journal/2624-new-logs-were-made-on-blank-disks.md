# 2624: New logs were made on blank disks that waited for admission

**Found by** two independent tests, of the operator's tools and of recorded requests, by models, on real processes.

**How it showed.** Three servers ran without their disks for some seconds. Meanwhile a reader was attached, or a holder left its log. With every true disk back, the volume never opened again (P67, P9).

**Cause.** The new log's seats were the blank disks' runs, so the true disks did not speak for it. [2402](2402-an-idle-volume-never-opened-after-its-disks-were-put-back.md) had guarded only the renewal of idle logs.

**Fix.** No record is proposed whose new log has more than f such seats, whoever asks. Placement avoids those servers, and no holder is told to move to them.

**Cost.** In a cluster with no other servers, an attachment waits for the disks or their admission.

**What stayed open** until [4000](4000-a-group-signs-with-at-most-f-changed-disks.md). Up to 2f blank disks that can be rebuilt are admitted at once. If they then give way to the true ones, a log that was made meanwhile has lost those members. So keep blank disks once they are admitted.
To keep them out for ten minutes too would leave every true replacement of two disks without redundancy for that long, and would only move the limit.

**Tests.** `no_log_is_made_on_blank_disks_that_wait_for_admission`, and `lab/reproducers/finds/operator/a_reader_beside_unmounted_disks_closes_a_volume_for_good.py`.
`a_volume_opens_after_two_blank_disks_have_given_way_to_the_true_ones` failed until then.
