# 2402: An idle volume never opened after its disks were put back

**Found by** an independent test of the fixes to restores, by a model, on real processes.

**How it showed.** Three servers ran without their disks. The cluster was restarted with them, and a detached volume could not be attached.

**Cause.** The idle log had been renewed on the blank disks, even on those that waited for admission. Since [2012](2012-blank-disks-vouch-for-a-back-up.md), the true disks were no witnesses of it.

**Fix.** An idle log is renewed only onto a quorum of admitted servers.

**The attempt that failed** did so for every log. In `no_commit_is_stored_on_blank_disks_while_the_former_ones_may_come_back`, three servers then never finished rebuilding. [2625](2625-blank-disks-were-admitted-beside-writes-in-the-log.md) has the likely cause.

**Test.** `an_idle_volume_never_opens_though_its_disks_are_put_back.py`.
