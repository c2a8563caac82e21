# 2317: After a restart on a full XFS, overwrites hang in promised space

**Found by** an independent test of what the design assumes of Linux, by a model.

**Open.** The cause was read in the code, and the fix below is an untried proposal. Paths and lines are those of `next/` at 04c87562.

- **Script:** `overwrites_hang_after_a_restart_on_a_full_xfs.py` (needs root). **Kind:** hang. **Promises:** P75, P35.
- **Trigger:** an ordinary fault. Another program keeps the XFS of two servers full, and they are restarted in turn with `can-stop`. Their files need no hole, unlike in entry 2316.
- **Cause:** after a start every free slot is bare, and is used only after a `fallocate` (`crates/store/src/space.rs:366`). A full XFS refuses that even for a range that the file owns, though writes there succeed.
- **Shown:** 5 of 6. In the sixth the overwrite ended, and one server was behind. Control (ext4): 0 of 6.
- **Fix:** learn the owned slots by FIEMAP at a start. Going on to higher runs after a refusal does not help. The journal has the same call (line 339).

**Test.** `lab/reproducers/finds/disks/overwrites_hang_after_a_restart_on_a_full_xfs.py`, which is expected to fail.
