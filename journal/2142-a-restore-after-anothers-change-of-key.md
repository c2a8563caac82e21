# 2142: A restore took a sharer's disk after another gateway's change of key

**Found by** an independent test of the fix of [2200](2200-a-key-that-was-changed-still-writes.md), by a model. That fix caused it.

**How it showed.** A gateway's key was changed after a back-up. After the restore, running guests on other hosts lost the volumes that they shared with it.

**Cause.** A change of key now turns the epoch of grants, which set off [2335](2335-a-restore-takes-a-volume-from-its-running-guest.md).

**Fix.** That of 2335.

**What remains.** A gateway that restarts while the manager is away has no proof, and still loses those attachments. The finder saw that. We keep 2200, since the bug that it cured overwrote data.

**Test.** `a_restore_takes_a_sharers_disk_after_anothers_change_of_key.py`, which failed 2 of 2 times before.
