# 2401: A slow clock let blank disks vote after a restore

**Found by** an independent test of the fixes to restores, by a model, on real processes.

**How it showed.** The manager was restored with a slow clock, and four servers started first, without their disks. An acknowledged write then read as zeros, for good.

**Cause.** Blank disks have promised no term, so they were admitted in the low one. Their runs then seemed older than the lost manager's log, and spoke for it. The stall of [2338](2338-a-restore-with-a-slow-clock-stops-every-volume.md) had hidden that.

**Fix.** A recovering manager refuses a blank disk's reports until f+1 members of one of its groups have reported, and so have named their terms.

**Cost.** If no more than f members of a group have their disks, the others count as down until `resume --force`.

[2660](2660-blank-disks-vote-after-a-start-on-a-snapshot-with-a-slow-clock.md) has since made that 2f+1, after every start.

**Test.** `a_slow_clock_lets_blank_disks_vote_after_a_restore.py`, also with `two`.
