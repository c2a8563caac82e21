# 2312: An export of a snapshot stops the volume's own readers beside 2f dead servers

**Found by** an independent test of snapshots and clones, by a model.

**Open.** The cause was read in the code, and the fix below is an untried proposal.

`exporting_a_snapshot_stops_the_volumes_readers_beside_2f_dead.py`. **Hang.** P19; SNAPSHOTS.md, "does not affect the volume's users". **Ordinary fault, no race.**

- **Trigger.** Two servers are down, and the 65th attachment of the volume or of its snapshots ends. Each export is one.
- **Cause.** A snapshot's ended attachment goes into `grants.fenced`. When that is full, `revoke` turns the epoch and fences a shared log, though nobody can close it (`crates/ledger/src/sharing.rs`).
- **Fix.** A log without room has nothing to write back, and needs no fence. Otherwise put the turn off while the log cannot be closed.

**Test.** `lab/reproducers/finds/snapshots/exporting_a_snapshot_stops_the_volumes_readers_beside_2f_dead.py`, which is expected to fail.
