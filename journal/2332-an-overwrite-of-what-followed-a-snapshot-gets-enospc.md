# 2332: An overwrite of what was written after the last snapshot gets ENOSPC

**Found by** an independent test that checked recorded requests against every promise, by a model.

**Open.** The cause was read in the code, and the fix below is an untried proposal.

- **Kind:** errors to a guest. **Promises:** P35 even in its eased words, P151 (SNAPSHOTS: "What was written after the last snapshot can be overwritten and trimmed").
- **Trigger:** no fault. Blocks of 64 KiB, a snapshot, and then writes of 4 KiB while a reader is attached. The reader goes, the disks fill, and the same 4 KiB cannot be written again. By reading, a clone has it too.
- **Cause (read, not traced):** the fix of large blocks in entry 1700 is incomplete. `complete_units` (`crates/volume/src/sharing/overlay.rs`) fills only a unit's *holes*, and leaves its pinned or inherited blocks, which `Reader::holes` then counts as new.
- **Script:** `an_overwrite_of_what_followed_a_snapshot_gets_enospc.py`; control: no reader.
- **Fix:** have the close copy a changed unit's kept blocks too. The entry is already charged for the whole unit.

**Test.** `lab/reproducers/finds/history/an_overwrite_of_what_followed_a_snapshot_gets_enospc.py`, which is expected to fail.
