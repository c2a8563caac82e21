# After a restore, blank disks vouch for the back-up's record

**Found by** an independent test of suspected losses, by a model, on real processes.

**How it shows.** A volume is idle and empty in the back-up. It then moves to six new servers and is written, and the old six get new disks. The new six are down during the restore. The manager takes the old record for the newest, and after `resume --force` it signs a second record under a revision that is taken. The volume has forked.

[2001](2001-a-disk-that-was-put-back-stayed-silent.md) cured the original script, whose volume was attached in the back-up, since a new disk no longer helps to close an older log. An idle log needs no close.

**Cause.** A member answers `Promise` whatever its disk, so it calls the record that it has just been shown the newest.

**Open.** The fix is that a disk which came after a seat does not answer for it. Every start of a manager asks that question, so only a restored one should be refused, which changes the protocol. A salvage must then also lift the refusal, or a volume whose old disks are all gone could be neither used nor deleted.

**Test.** `blank_disks_do_not_vouch_for_the_record_in_a_back_up`, expected to fail. Beside it, the same story passes if the old servers keep their disks.
