# 2515: A lost volume can never be deleted

**Found by** an independent test of the restores, by a model, on real processes.

**How it showed.** Three of six disks were lost, and the manager restarted. The volume's deletion was never confirmed, and the cluster stayed `unavailable`.

**Cause.** Since the fix of [2012](2012-blank-disks-vouch-for-a-back-up.md), such a volume needs a salvage before any record. That ran into 2514.

**Fix.** That of 2514.

**Cost.** This deletion takes a `volume salvage`, before or after it, which it did not need before 2012.

**Test.** `lab/reproducers/finds/suspects/a_lost_volume_can_never_be_deleted_after_a_managers_restart.py`.
