# 2334: After a restore, one old disk stops the guests until an admin acts

**Found by** an independent test of the manager and its restores, by a model.

**How it showed.** A volume was created and deleted between the back-up and the restore. At any time after `resume`, one server returned with a disk from when that volume existed. The manager began a recovery and raised no quota, so the guest of another volume hung.

**Cause.** The record of a volume that the state lacked passed for proof that the state was old, though the last recovery had already settled that.

**Fix.** An unknown volume that is older than the last recovery is adopted without a new one. Its log is then asked, and tells of the deletion. Ignoring such a record would not do, since after `resume --force` the volume may be live.
This also ends the second `resume` of entry 1990.

**Cost.** A deleted volume is listed until its log has answered. Its name is refused meanwhile, as every unconfirmed one is.

**Tests.** `a_volume_that_came_and_went_after_the_back_up_causes_no_second_recovery` and `one_old_disk_stops_all_guests_after_a_restore.py`.
