# 2315: A server hands the space of its logs to the program that fills its file system, and then hangs

**Found by** an independent test of the disks, by a model.

**Open.** The cause was read in the code, and the fix below is an untried proposal. Paths and lines are those of `next/` at 04c87562.

`servers_hang_when_another_program_takes_their_logs_space.py` (needs root)

- **Kind:** hang.
- **Promises:** P75, P35, and STORE's "another program that fills the file system cannot take what was promised".
- **Trigger:** an ordinary fault. Another program keeps the file systems of two servers full, while sharers overwrite.
- **Seen:** the journal shrinks from 105 MiB to between 24 and 40. No overwrite is answered from then on, for all of the 80 s, with six servers up and all groups `ok`.
- **Cause:** on a full file system the capacity falls to what the store owns. `crates/store/src/space.rs:262` clamps the journal's target to about a 24th of *that*, and `shrink_journal` (line 346) punches the promised chunks out. Slots are guarded against this (`max_slots`, line 246), and the journal is not. Once a frame has no chunk (`crates/store/src/journal/writer.rs:322`), neither the record that ends the log nor a new tail can become durable, so the store cannot free itself.
- **Shown:** 5 of 5 with the manager away for 10 s, and 4 of 5 with `manager-up`. Control: 0 of 7.
- **Fix:** never give back journal space below the promise. Report `row_bytes` from what the journal really owns. Keep some chunks that only removals and the cleaner may use.

**Test.** `lab/reproducers/finds/disks/servers_hang_when_another_program_takes_their_logs_space.py`, which is expected to fail.
