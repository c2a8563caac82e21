# 2670: A salvage succeeds for a deleted namesake

**Found by** an independent test of the fixes to the manager, by a model, on real processes.

**How it showed.** A deleted image still had clones, a new volume had its name, and both logs were lost. `volume salvage` succeeded, and the new volume stayed closed.

**Cause.** The fix of [2667](2667-a-pending-deletion-can-never-be-salvaged-after-a-restore.md) took the deleted volume first.

**Fix.** The live one goes first. The name means a deleted one only if no live one needs a salvage.

**Cost.** The deleted one takes a second command.

**Tests.** `a_salvage_means_the_live_volume_before_its_deleted_namesake`, and `a_salvage_succeeds_for_a_deleted_namesake.py`.
