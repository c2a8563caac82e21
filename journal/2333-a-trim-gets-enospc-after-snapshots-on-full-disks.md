# 2333: On full disks, a trim of one whole block gets ENOSPC after some snapshots

**Found by** an independent test that checked recorded requests against every promise, by a model.

**Fixed** by [one rule](3360-one-rule-says-who-may-be-refused-room.md): the snapshot is refused. What follows was written before that.

- **Kind:** errors to a guest. It is the first easing below, played. **Promise:** P35.
- **Trigger:** no fault. Full disks, and one trim between each snapshot and the next. Trim 61 fails. With a reader attached, the volume's quota also grew from 89.5 to 93 MiB, which looks like the closers' reserve. A bystander's closes still ended.
- **Cause:** each snapshot pins an index part out of the volume's reserves, and needs no room itself (`crates/volume/src/space.rs`). `Backlog::refuse_all` then refuses everything.
- **Script:** `a_trim_gets_enospc_after_snapshots_on_full_disks.py`; control: no snapshot.
- **Fix:** a snapshot must replace the reserves that it freezes, or be refused. P118 and P151 promise snapshots on full disks, so they contradict P35, which is the frozen one.

A trim between two snapshots frees nothing, and both versions of the index must be stored. On finite disks, therefore, either some snapshot or some trim must fail. To refuse the snapshot, the manager would need the
holder's count of its reserves, and a rule for a snapshot that is already pending. That was not built.

**Test.** `lab/reproducers/finds/history/a_trim_gets_enospc_after_snapshots_on_full_disks.py`.
