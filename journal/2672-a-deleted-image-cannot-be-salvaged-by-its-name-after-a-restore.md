# 2672: A deleted image cannot be salvaged by its name after a restore

**Found by** an independent test of the fixes to the manager, by a model, on real processes.

**How it shows.** An image is made, cloned and deleted after a back-up, which is then restored. Later its log is lost. `volume salvage` does not know its name, and the cluster stays `unavailable`.

**Cause.** A remnant's record has no name, so the restore calls it "a deleted volume". [2667](2667-a-pending-deletion-can-never-be-salvaged-after-a-restore.md) goes by name, and `status` shows none.

**Open.** No fix has been tried. `volume salvage "a deleted volume" --force` heals the cluster, after a `manager confirm` of that name.

**Test.** `lab/reproducers/finds/suspects/a_deleted_image_cannot_be_salvaged_by_its_name_after_a_restore.py`, which is expected to fail.
