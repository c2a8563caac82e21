# 4049: Deleted clones stopped a volume's snapshots for a day

**Found by** an independent test of platforms, by a model.

**How it showed.** A clone was backed up and deleted, 256 times. The parent then had no snapshot, and was refused snapshots, clones and back-ups until the trash emptied.

**Cause.** Each deleted clone kept a pin of the parent. One with a snapshot of its own cannot be flattened, and nothing purged it.

**Fix.** Pins that only deleted clones keep no longer count towards the flattening of others. At the limit, which is 192 such pins for a clone and 256 pins for any snapshot, the deleted clones that have longest kept one are purged. Another tenant's are flattened instead. A back-up's snapshot no longer keeps a live clone from being flattened.

**Cost.** This is a new reason for a purge: a volume that changes between its clones keeps only about its last 192 deleted ones. Another tenant's deleted clone with snapshots still keeps its pin for the trash's time.

**Tests.** `clones_in_the_trash_are_never_copied_and_give_way_only_at_the_limit`.
