# 2303: A deleted volume comes back after a restore

**Found by** an independent test of the manager and its restores, by a model.

**Open.** The cause was read in the code, and the fix below is an untried proposal. Paths and lines are those of `next/` at 04c87562.

`a_deleted_volume_comes_back_after_a_restore.py`. **Wrong answer, hang.** P87, P44. **Plain use, and the loss of the manager.**

- **Trigger.** After the back-up and a `delete` that succeeded, the disks are swapped one at a time, each after `--wait-ok`. Or (`refresh`) new servers replace the old by drain and remove.
- **Seen.** The volume is listed again, attached. Its old URI opens, reads on it hang, and the cluster is `unavailable`. After `refresh`, `resume` needs `--force`, and the volume **cannot be deleted again**.
- **Cause.** Only servers that had the volume keep its deletion. None reports it (`crates/member/src/member.rs:616-618`), and no new disk is sent it (`crates/manager/src/heartbeats.rs:135-145`).
  The steward then shows the log the back-up's record, and the members answer that it is the newest (`crates/ledger/src/proposals.rs:52-95`). The cluster was `ok` throughout.
- **Showed** 3 of 3; `refresh` 2 of 2. Control: 0 of 3.
- **Fix.** Keep deletions as revocations are kept: on every server, and shown in a recovery. Let an admin delete a volume whose log is gone.

**Test.** `lab/reproducers/finds/manager/a_deleted_volume_comes_back_after_a_restore.py`, which is expected to fail.
