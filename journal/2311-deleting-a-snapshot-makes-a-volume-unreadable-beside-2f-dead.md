# 2311: Deleting a snapshot makes a cleanly detached volume unreadable beside 2f silent servers

**Found by** an independent test of snapshots and clones, by a model.

**Open.** The cause was read in the code, and the fix below is an untried proposal.

`deleting_a_snapshot_makes_a_volume_unreadable_beside_2f_dead.py`, also with `reader`. **Hang.** P19. **Ordinary fault.**

- **Trigger.** `snap rm` within the 4 s before the manager misses two paused servers. Killed servers are missed at once, and do not show it.
- **Cause.** The volume is overcounted, so the steward opens it, or fences its readers' log (`crates/manager/src/upkeep.rs`, `review_closer`). Its commit needs n − f votes, and nothing gives the volume back
  (`crates/volume/src/garbage.rs`, `clean_and_release`). A flattening by the steward that is under way when two servers are killed does the same (seen once, with 400 MiB), and that window is long.
- **Fix.** A log that only the steward has had, or one without room, has no entries. So the manager can make the volume idle or shared again with no commit.

**Test.** `lab/reproducers/finds/snapshots/deleting_a_snapshot_makes_a_volume_unreadable_beside_2f_dead.py`, which is expected to fail.
