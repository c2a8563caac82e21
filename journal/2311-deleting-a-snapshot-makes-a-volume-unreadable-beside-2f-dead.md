# 2311: Deleting a snapshot makes a cleanly detached volume unreadable beside 2f silent servers

**Found by** an independent test of snapshots and clones, by a model.

**How it showed.** A snapshot was deleted in the four seconds before the manager missed two paused servers. Reads of the volume then hung.

**Cause.** The steward opened the volume, or fenced its readers' log, to have the freed parts counted. Its commit needed n − f votes, and nothing gave the volume back.

**Fix.** [2310](2310-a-detached-clone-is-unreadable-once-two-servers-die-amid-its-flattening.md) covers an idle volume. A fenced shared log without room is opened again when a reader asks, if the volume has no writer and too few servers are up for a close.
A new log would be unsafe: the fence may have missed 2f+1 members, from which a paused reader could later read old data.

**What remains.** By reading, servers that fail between a close's last answer and the proposal of its commit still stop the readers, since that proposal needs q members and cannot be withdrawn.

**Tests.** `a_reader_gets_a_volume_back_from_a_steward_that_cannot_commit`, and `deleting_a_snapshot_makes_a_volume_unreadable_beside_2f_dead.py`, also with `reader`.
