# 2316: After a restart on a file system that another program has filled, writes hang in promised space

**Found by** an independent test of the disks, by a model.

**Open.** The cause was read in the code, and the fix below is an untried proposal. Paths and lines are those of `next/` at 04c87562.

`overwrites_hang_after_a_restart_on_a_full_file_system.py` (needs root)

- **Kind:** hang.
- **Promises:** P75, P35, P30.
- **Trigger:** an ordinary fault. A volume was once deleted, so `slots-0` has a hole in the middle. Another program fills the file systems of two servers, which they survive. Then they are restarted in turn with `can-stop`.
- **Seen:** a write gets neither an answer nor ENOSPC. s0 uses 71 of the 100 MiB that it owns, `server list` shows 30 MiB free, and all groups are `ok`.
- **Cause:** after a start every free slot is *bare*. `crates/store/src/space.rs:357-376` asks the file system only for the *lowest* bare slots (`Allocator::bare_runs`), which are the hole. That fails, so the free slots above the hole, which do have space, are never used. They are not given back either, since they are within the promise (`surplus_slots`, line 379).
- **Shown:** 3 of 3 on tmpfs, and 1 of 1 on ext4. Control: 0 of 3.
- **Fix:** at a start, find out which free slots have space (FIEMAP), or go on to higher runs after a refusal.

**Test.** `lab/reproducers/finds/disks/overwrites_hang_after_a_restart_on_a_full_file_system.py`, which is expected to fail.
