# After a restore, blank disks vouch for the back-up's record

**Found by** an independent test of suspected losses, by a model, on real processes.

**How it shows.** A volume is idle and empty in the back-up. It then moves to six new servers and is written, and the old six get new disks. The new six are down during the restore. The manager takes the old record for the newest, and after `resume --force` it signs a second record under a revision that is taken. The volume has forked.

[2001](2001-a-disk-that-was-put-back-stayed-silent.md) cured the original script, whose volume was attached in the back-up, since a new disk no longer helps to close an older log. An idle log needs no close.

**Cause.** A member answers `Promise` whatever its disk, so it calls the record that it has just been shown the newest.

**Open.** One fix was tried and taken back: a disk that came after its seat refuses `Promise`, unless it has a newer record. The test then reached no fork, but its attach after `resume --force` was refused. So was that of `a_restored_manager_does_not_make_a_new_disk_speak_for_an_older_log`. Neither refusal was traced, and the manager's other decisions passed.

Every start of a manager asks that question, so by reading, one blank disk and one dead server would stall even an idle volume after a plain restart. Only a restored manager should be refused, which changes the protocol. A salvage must then also lift the refusal, or a volume whose old disks are all gone could be neither used nor deleted.

**Test.** `blank_disks_do_not_vouch_for_the_record_in_a_back_up`, expected to fail. Beside it, the same story passes if the old servers keep their disks.
