# After a restore, blank disks vouch for the back-up's record

**Found by** an independent test of suspected losses, by a model, on real processes.

**How it showed.** A volume was idle and empty in the back-up. It then moved to six new servers and was written, and the old six got new disks. The new six were down during the restore. The manager took the old record for the newest, and signed a second record under a revision that was taken.

**Cause.** A member answered `Promise` whatever its disk, so it called the record that it had just been shown the newest.

**Fix.** The answer says whether the member is a *witness*, which has the disk that it had when the log was made. Of the q answers, 3f+1 must be from witnesses, so that one has any proposal that was signed. The others are asked again, since their disks may be put back.
The rule holds at every start, so it covers snapshots too. `volume salvage` lifts it, and `status` says so.

**The attempt that failed** had a later disk refuse the question. That took q witnesses, so one blank disk and one dead server stalled an idle volume after a plain restart.
This fix first failed the test as that one had: the status blamed the manager's links, which hid that the volume had yet to be relearned.

**Cost.** After a start of the manager, an idle volume waits for its disks or a salvage if more than 2f members of its log are blank or down. A blank member uses up the room for a liar, as it does in a close. The data protocol has changed.

**Tests.** `blank_witnesses.rs` and `lost_managers.rs`.
