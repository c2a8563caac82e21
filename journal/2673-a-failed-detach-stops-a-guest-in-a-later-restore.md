# 2673: A failed detach stops a guest in a later restore

**Found by** an independent test of the fixes to the manager, by a model, on real processes.

**How it showed.** `volume detach` or `delete --force` reaches one server and fails. The manager is rolled back, and the guest writes on. The restore of an older back-up ends its attachment. Its acknowledged writes are kept.

**Cause.** As in [2671](2671-a-failed-renaming-takes-effect-after-a-rollback-and-a-restore.md). The fence is itself a proposal that stays on that server, since a guest that writes within its log makes no record.

**Fix.** The fence follows a notice, as every admin's change now does.

**Cost.** A fence takes two rounds of the log where it took one.

**Tests.** `no_failed_change_takes_effect_after_a_rollback_and_a_restore`, and `lab/reproducers/finds/suspects/a_failed_detach_stops_a_guest_in_a_later_restore.py`.
