# 2334: After a restore, one old disk stops the guests until an admin acts

**Found by** an independent test of the manager and its restores, by a model.

**Open.** The cause was read in the code, and the fix below is an untried proposal. Paths and lines are those of `next/` at 04c87562.

`one_old_disk_stops_all_guests_after_a_restore.py`. **Hang.** P7, P24. **One faulty server.**

- **Trigger.** A volume was created and deleted between the back-up and the restore, and `resume` succeeded without `--force`. At any later time, one server returns with a disk from when that volume existed.
- **Seen.** The manager begins a recovery, raises no quota, and the guest of another volume hangs. P56 allows the recovery, but the state lacked nothing that was live.
- **Cause.** As in 5, deletions are not relearned, so the old record passes for news (`crates/manager/src/recovery.rs:122-134`). By the code, any key that has kept such a record can do the same, once for each (`crates/manager/src/manager.rs:396-400`).
- **Showed** 3 of 3. Control: 0 of 3.
- **Fix.** That of 5. Or, for an id below `resumed_at`, ask the record's log before a recovery is begun.

**Test.** `lab/reproducers/finds/manager/one_old_disk_stops_all_guests_after_a_restore.py`, which is expected to fail.
