# 2339: A removed admin deletes a volume after a copy is migrated

**Found by** an independent test of the manager and its restores, by a model.

**How it showed.** An old copy of `data_dir` was moved to etcd by `manager migrate`. A removed admin then deleted a volume, and a revoked token made a new admin.

**Cause.** `migrate` did not check whether the directory was a copy, and on etcd no start can.

**Fix.** `migrate` makes the check that a start makes, and writes the doubted state to etcd.

**Test.** `a_removed_admin_is_obeyed_after_a_copy_is_migrated.py`.
