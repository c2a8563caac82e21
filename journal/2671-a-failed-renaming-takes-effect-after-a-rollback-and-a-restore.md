# 2671: A failed renaming takes effect after a rollback and a restore

**Found by** an independent test of the fixes to the manager, by a model, on real processes.

**How it shows.** `volume rename web db` reaches one server and fails. The manager is rolled back, and a new `db` is made. The restore of an older back-up renames `web`, so both end as `recovered-volume-ID`. No data is lost.

**Cause.** That of [2662](2662-a-failed-deletion-of-a-snapshot-takes-effect-after-a-rollback-and-a-restore.md). Only deletions and rollbacks follow a fence or a notice. By reading, a failed resize or change of limits can take effect in the same way.

**Open.** No fix has been tried. A notice before these changes should cure it, for one more record each.

**Test.** `lab/reproducers/finds/suspects/a_failed_renaming_takes_effect_after_a_rollback_and_a_restore.py`, which showed it in 18 of 20 runs.
