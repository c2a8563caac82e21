# 2394: A snapshot's reader hangs without the manager after another gateway's change of key

**Found by** an independent test of the fixes of keys, moves and the salvage, by a model.

**How it showed.** One gateway read a snapshot, and was paused while the holder's key was changed. The manager died, and the reads then hung.

**Cause.** The fix of [2200](2200-a-key-that-was-changed-still-writes.md) voided every grant of the volume, and only the manager gives new ones.

**Fix.** The record's list of ended attachments gets an id that stands for the old key, and no grant to that key is honoured. The epoch stays, unless the list is full. The record's format is unchanged, but servers must know the new rule.

**Tests.** `a_change_of_key_voids_no_other_nodes_grant`, and `a_snapshots_reader_hangs_without_the_manager_after_a_change_of_key.py`, which failed 2 of 2 times before.
