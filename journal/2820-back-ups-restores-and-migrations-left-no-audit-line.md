# 2820: Back-ups, restores and migrations left no audit line

**Found by** a model that compared the commands with the promises.

**How it showed.** The manager's log said nothing of `manager backup`, `restore` and `migrate` (P112).

**Cause.** These commands work on the database, and mostly while no manager runs.

**Fix.** A manager logs each back-up that it hands its state to. A restore and a migration leave their line in the database, with the user, the machine and the time, and the next manager writes it.

**Cost.** A new kind of row, which earlier releases leave alone.

**Open.** No manager takes part in the back-up of a stopped one, or of etcd, so that has no line. Neither cure was built:

- A row would have a back-up write to the database, and on etcd only the leader may.
- A file under `data_dir` would reach only a manager on that machine, and only if that may remove what root has made.

**Test.** `lab/reproducers/finds/suspects/the_managers_log_lacks_a_back_up_a_restore_and_a_migration.py`, which is expected to fail with `stopped` or `etcd`.
