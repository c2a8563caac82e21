# 2672: A deleted image cannot be salvaged by its name after a restore

**Found by** an independent test of the fixes to the manager, by a model, on real processes.

**How it showed.** An image is made, cloned and deleted after a back-up, which is then restored. Later its log is lost. `volume salvage` does not know its name, and the cluster stays `unavailable`.

**Cause.** A remnant's record has no name, so the restore called it "a deleted volume". [2667](2667-a-pending-deletion-can-never-be-salvaged-after-a-restore.md) goes by name, and `status` showed none.

**Fix.** The restore calls it `recovered-volume-ID`, which needs no `confirm`. `status` names each deleted volume whose log is lost. The old name cannot come back, since nothing that is left has it.
So the script now takes the name from `status`.

**Cost.** None.

**Tests.** `the_status_gives_a_name_for_the_salvage_of_a_deleted_image_that_the_back_up_lacks`, and `lab/reproducers/finds/suspects/a_deleted_image_cannot_be_salvaged_by_its_name_after_a_restore.py`.
