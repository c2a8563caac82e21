# 2319: A full dev cluster loses its manager, overwrites hang, and `dev up` fails

**Found by** an independent test of the upgrade and the operator's tools, by a model.

**Open.** The cause was read in the code, and the fix below is an untried proposal. Paths and lines are those of `next/` at 04c87562.

`a_full_dev_cluster_loses_its_manager_and_overwrites_hang.py`

- **Kind:** crash and hang: P35, P75, P114. **Trigger:** plain use. Fill `vol0` until ENOSPC, and let any other program save 1 MiB on that file system.
  The manager exits with ENOSPC, so the volume cannot be deleted either. In the two runs that tried it, `dev up` then failed too.
- **Cause:** `crates/store/src/space.rs:266` counts every available byte as the store's. The eight servers leave 0.2 to 0.5 MiB of 900, where release 0.1 leaves 183 MiB. The manager's database has no space set aside.
  The defaults of `init` and `join` also put a manager and a server on one file system.
- **Seen:** 4 of 6. Control (no other program): 0 of 3. With only seconds of overwriting it showed in 2 of 7.
- **Fix:** leave a margin where no `capacity_bytes` is set, and let the manager allocate its database ahead.

**Test.** `lab/reproducers/finds/upgrade/a_full_dev_cluster_loses_its_manager_and_overwrites_hang.py`, which is expected to fail.
