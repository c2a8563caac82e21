# 2403: A restore destroyed a snapshot whose deletion had failed

**Found by** an independent test of the fixes to restores, by a model, on real processes.

**How it showed.** `snap rm` reached one server and failed, and the manager was rolled back. A later restore of a fresh back-up deleted the snapshot.

**Cause.** As in [2301](2301-a-restore-destroys-a-volume-whose-deletion-had-failed.md), finding a new volume cleared the note of the last term that had checked every log.

**Fix.** Only a volume that is older than that term clears the note.

**Test.** `a_restore_destroys_a_snapshot_whose_deletion_had_failed.py`.
