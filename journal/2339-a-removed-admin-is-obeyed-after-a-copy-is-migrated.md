# 2339: A removed admin deletes a volume after a copy is migrated

**Found by** an independent test of the manager and its restores, by a model.

**Open.** The cause was read in the code, and the fix below is an untried proposal. Paths and lines are those of `next/` at 04c87562.

`a_removed_admin_is_obeyed_after_a_copy_is_migrated.py`. **Security.** P89, P59. **An operator's slip that P89 covers.**

- **Trigger.** An old `cp -a` of `data_dir`, on a file system with birth times, is moved to etcd by `manager migrate`.
- **Seen.** A removed admin deletes a volume, and a revoked token makes a new admin. The servers know of neither, so nothing ends that.
- **Cause.** `migrate` does not check the origin (`crates/manager/src/backup.rs:151-173`), and on etcd no start does (`crates/manager/src/service.rs:175`). It is akin to a manager on a snapshot of its disk, but this copy is one that a start notices.
- **Showed** 3 of 3. Control, one start before the move: 0 of 3. **Fix.** Call `State::doubt` in `migrate`.

**Test.** `lab/reproducers/finds/manager/a_removed_admin_is_obeyed_after_a_copy_is_migrated.py`, which is expected to fail.
