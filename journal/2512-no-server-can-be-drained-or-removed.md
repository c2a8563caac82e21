# 2512: No server can be drained or removed

**Found by** an independent test of the operator's tools, by a model, on real processes.

**How it showed.** An 8+2 volume had come and gone on ten racks. `server drain` and `remove --force` were then refused, for the sake of an empty group (P27).

**Cause.** Groups never end, and nine servers cannot fill ten seats.

**Fix.** If no volume has a group's code, and a member that must leave has no successor, the group's next record has the code 4+2 and six of its members. It then serves new volumes of that code.

**Not chosen.** To end the group would lose the deletions that its members keep for a restore. To leave a removed server in its record would break the rule that every member is registered, and need a new format.

**Cost.** Six servers keep those deletions, and not ten. A manager that is restored from before the deletion briefly has a volume whose group has another code, until it relearns the deletion.

**Tests.** `a_code_that_no_volume_has_keeps_no_server_from_leaving`, two more beside it with a dead member and a restore, and the finder's `a_deleted_wide_volume_blocks_every_drain_and_removal.py`.
