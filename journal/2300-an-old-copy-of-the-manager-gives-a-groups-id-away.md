# 2300: A volume cannot be read again after the manager has briefly run on an old copy

**Found by** an independent test of suspected losses, by a model.

**Open.** The cause was read in the code, and the fix below is an untried proposal. Paths and lines are those of `next/` at 04c87562.

`an_old_copy_of_the_manager_gives_a_groups_id_away.py`. **Lost data:** it stays on the disks, but no record leads to it. P1, P7; with `copy`, P89. **No server is faulty.**

- **Trigger:** one rollback of the manager's disk; or, with `copy`, a `cp -a` that the manager does notice. The six servers of a newer group are late, 12 of 18 report, and the admin creates a volume.
- **Seen:** the recovery and `resume` succeed. With all 18 up, a read of the older volume gets no answer in 65 s, and the wrong six servers keep "comparing their data". No name is used twice.
- **Cause:** `begin_term` leaps every number but `last_group` and `last_server` (`crates/manager/src/registry/mod.rs:180-195`, `426`, `721`), which leap only at the end of a recovery. So two groups have one id and revision 1.
  The true record is then not "newer" (`crates/manager/src/recovery.rs:70`), and the volume is adopted onto the other group. `check_most_servers_agree` (`crates/manager/src/requests/volumes.rs:118`) does not help once a group is a minority.
- **Shown:** 3 of 3; `copy` 3 of 3. **Control** (the volume is created after the recovery): 0 of 3.
- **Fix:** leap both ids in every term. Servers' ids have the same mistake, which was not tried.

**Test.** `lab/reproducers/finds/suspects/an_old_copy_of_the_manager_gives_a_groups_id_away.py`, which is expected to fail.
