# 2822: A name was confirmed for a deleted namesake

**Found by** an independent test of the operator's tools, by a model, on real processes.

**How it showed.** After a restore, `manager confirm web=ID` succeeded with the id of a deleted image that had a clone, though `web` meant a new volume (P86). That one stayed refused, so no data was touched.

**Cause.** [2667](2667-a-pending-deletion-can-never-be-salvaged-after-a-restore.md) let the command take any volume of the name that still needs its log.

**Fix.** It takes a deleted one only if no live one has the name. Otherwise the live one's confirmation also serves for the salvage of the deleted one, whose deletion was safe before its name was used again.

**Cost.** None.

**Tests.** `a_name_is_not_confirmed_for_a_deleted_namesake_which_can_still_be_salvaged`, and `lab/reproducers/finds/operator/confirm_succeeds_for_a_name_that_means_another_volume.py`.
