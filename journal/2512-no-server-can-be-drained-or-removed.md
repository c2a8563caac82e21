# 2512: No server can be drained or removed

**Found by** an independent test of the operator's tools, by a model, on real processes.

**How it showed.** An 8+2 volume had come and gone on ten racks. `server drain` and `remove --force` were then refused, for the sake of an empty group (P27).

**Cause.** Groups are never retired, and `check_replaceable`, the planner and `can-stop` count those with no volume.

**Open.** The cause was read in the code, and no fix has been tried.

**Test.** `lab/reproducers/finds/operator/a_deleted_wide_volume_blocks_every_drain_and_removal.py`, which is expected to fail.
