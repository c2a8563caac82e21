# 2301: A restore destroys a volume whose `delete` had failed, even from a fresh back-up

**Found by** an independent test of suspected losses, by a model.

**Open.** The cause was read in the code, and the fix below is an untried proposal. Paths and lines are those of `next/` at 04c87562.

`a_restore_destroys_a_volume_whose_deletion_had_failed.py`. **Lost data.** P55, P1. **No server is faulty.**

- **Trigger:** ordinary faults: a `delete` that reaches one server, and two restores. Between them the volume is listed, the cluster is `ok`, and a write is acknowledged.
  The window lasts until the volume's next record: by the code up to 60 s after a write, and without end for a volume that is only read. It still showed after 40 s in both cases.
- **New:** with `fresh`, the second back-up is from *after* the term that checked every log, which journal 1660 holds to be safe. It is enough that any volume was created after that back-up, and is relearned first.
- **Cause:** `crates/manager/src/records.rs:386-392`. `adopt_volume` resets `checked_term` for *all* volumes when it finds one new volume (`crates/manager/src/registry/relearning.rs:150-153`).
- **Shown:** 4 of 4; `fresh` 4 of 4. **Controls:** 0 of 3 each.
- **Fix:** use the revision up with an empty record of each volume at the end of a *recovery*, which is rare enough to afford it. At least keep the reset to the new volume.

**Test.** `lab/reproducers/finds/suspects/a_restore_destroys_a_volume_whose_deletion_had_failed.py`, which is expected to fail.
