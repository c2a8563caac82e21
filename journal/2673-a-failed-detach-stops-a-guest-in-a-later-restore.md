# 2673: A failed detach stops a guest in a later restore

**Found by** an independent test of the fixes to the manager, by a model, on real processes.

**How it shows.** `volume detach` or `delete --force` reaches one server and fails. The manager is rolled back, and the guest writes on. The restore of an older back-up ends its attachment. Its acknowledged writes are kept.

**Cause.** As in [2671](2671-a-failed-renaming-takes-effect-after-a-rollback-and-a-restore.md). The fence is itself a proposal that stays on that server, since a guest that writes within its log makes no record.

**Open.** No fix has been tried. A notice would delay every fence by a record. Using up a revision at every start would cure both entries, at the cost that [2301](2301-a-restore-destroys-a-volume-whose-deletion-had-failed.md) has declined.

**Test.** `lab/reproducers/finds/suspects/a_failed_detach_stops_a_guest_in_a_later_restore.py`, which is expected to fail.
