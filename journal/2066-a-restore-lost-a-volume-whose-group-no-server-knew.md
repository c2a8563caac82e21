# 2066: A restore lost a volume whose group no server knew

**Found by** two independent tests, by models: one of snapshots and clones, and one of the API.

**How it showed.** Servers fell silent just before a volume or a clone was made, and the manager was then lost. A volume with an acknowledged write was gone after the restore, and so were confirmed clones, and a volume for which the API had answered 201.

**Cause.** A first record is signed without a proposal, and may name new groups. Only heartbeats carried those records to servers, and nothing waited for that. A recovery takes no record with an unknown group.

**Fix.** The steward has 2f+1 members of each group store a new volume's records. Until then the volume gets no log that takes writes, and neither a clone nor the API's creation is confirmed.

**Attempts that failed.** The first took the servers' reports as proof. A report vanishes when its server goes down, so a volume could not be opened beside a group that had known it and then fallen silent.
Remembering the proof cured that, but each new group then waited for the pace of heartbeats, which is up to a second in a fleet.

**Tests.** `crates/manager/tests/decisions/new_volumes.rs`, and the finders' scripts.

**Cost.** One round and one sync at each member, for each new volume, and once more for a volume that is still unwritten under the next manager.

**Two later fixes.** `volume create` and the library did not wait, so a restore could lose a volume that had never been written. Every creation now waits for that round.

And `resume` needed `--force` if a clone that was not confirmed had reached only its parent's servers, since the recovery waited for groups that no server had.
A recovery now sets an unknown, unwritten volume aside, and takes it as soon as its groups are shown. Its snapshot is kept meanwhile.
