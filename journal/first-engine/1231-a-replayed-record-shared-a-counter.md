# 1231. N1231: a forgotten slot passed for a replayed record

N1231 is fixed. It was what [N1166's fix](1166-a-forgotten-slot-passes-before-the-move.md) had left, and [N1165's](1230-every-cell-moves-after-a-start.md) had not covered.

**How it showed.** On the fake disk, a store went back to when its catalog knew of a record that only the journal held. A start replayed that record, and saved a later change in a checkpoint. The journal was then wiped, and the slot
of the block's next, forgotten write came back. The store gave that version beside the later change, which it had never held together. No acknowledged write was hidden.

**The cause.** A counter steps once for all the changes between two write-backs. So the replayed record and the forgotten slot had the same one, until the cell moved.

**The fix.** A start gives each replayed record that has yet to reach its slot the counter 15, which no slot has. The next checkpoint saves that. If the journal is lost before then, so is all that the start has done,
and the files are merely an old disk.

**The cost.** That checkpoint also names those cells. They had to move anyway. The format is unchanged.

**The test.** `no_forgotten_slot_passes_for_a_replayed_record` fails without the fix.

**An attempt to break it** found nothing. [N1280's check](1280-a-saved-page-that-could-not-be-read.md) reads only clean slots, and this fix changes only the counters of dirty ones.
In `saved_counters_that_a_start_has_run_out_hide_no_garbled_page_and_feign_none` a start renews its catalog, the power fails, and the next start misses a saved page. In 420 seeds no block was lost, and no start failed unless the disk garbles.

## Attempts that found nothing

These were meant to break the moves after a start. The first three stay as tests, in `after_a_start.rs`.

- A full store overwrites and trims through twelve starts, most of which follow a kill or a power cut amid its moves, at every code and block size. So does a store of 128 MiB whose file system another program has filled.
  Nothing is lost, the cells take no more space, and a deletion frees all of it.
- Scattered writes of 64 KiB blocks after a start keep the cache to its size.
- A page that cannot be read costs a move only the blocks in that page, and none if the error passes, wherever the power fails.
- Through 400 starts of a full store, the catalog stayed near or below 512 KiB at each look. The *length* of the file of cells rose from 9 to 75 MiB in the first hundred, and then stayed. A start punches up to 64 MiB of free allocations
  again, and meanwhile the first moves go to the file's end. The added length is holes, which take no space.
- On real processes, the parts `blackout` and `full` of `strict.py` broke nothing but [H8](0148-a-full-server-and-a-dead-one.md). The reproducers with full disks passed, and so did ten power cuts of `cuts.py`.
- `blackout` and `full_even` also held at 4+2 when each start of a server drew either this build or the one before N1165's fix. So each serves the other's disks. The earlier build has N1165, of course.
