# 2667: A pending deletion can never be salvaged after a restore

**Found by** an independent test of the clients and connectors, by a model, on real processes.

**How it showed.** After a restore or a move of `data_dir`, `volume salvage` of a volume that awaited its deletion asked for `manager confirm`, which knew no such name.

**Cause.** [2514](2514-a-deletion-never-ends-and-its-name-is-never-free.md) taught the salvage to find such a volume, and not the confirmation.

The same test found that the salvage did not know an image that was deleted before its clones, which then kept the cluster `unavailable`.

**Fix.** Both commands find every volume of the name that still needs its log. A restore keeps the consent to a salvage when it finds a later record of that log. It may still forget the deletion, which must then be repeated.

**Cost.** None.

**Tests.** `lost_deletions.rs`, `a_pending_deletion_can_never_be_salvaged_after_a_restore.py` and `a_lost_image_that_was_deleted_before_its_clones_keeps_the_cluster_unavailable.py`.
