# 1167. N1167: a torn frame erased the gap that showed that a store had gone back

N1167 is fixed. It was a hole in [N1161's fix](1165-a-store-that-has-gone-back.md). [N1165's fix](1230-every-cell-moves-after-a-start.md) has since made the file `gap` needless.

**How it showed.** On the fake disk, only a gap in the journal showed that the store had gone back. The first new frame lost its first page, as in a power cut, and its other pages overwrote the frame beyond the gap.
The next start found nothing wrong, so no cell had to move, and a forgotten slot passed for a later write.

**The cause.** The frame that records the finding can destroy the evidence before it is durable itself.

**The fix.** A start that finds a gap first makes the empty file `gap`, and a start that finds this file has gone back too. The first checkpoint removes it.
The file `damaged` would have done as well. But it lasts for a whole scrub and has other causes, so each restart meanwhile would have made all cells move again.

**The cost.** Such a start syncs its directory once more. After a crash around its first checkpoint, the cells that have moved must move again.
A file system that refuses even an empty file does not stop the start, as with `damaged`. The hole is then open, as a part of N1165, and `even_if_the_file_system_has_refused_an_empty_file` is expected to fail.

**The test.** `even_after_a_torn_frame_has_erased_it` fails without the fix. It builds the torn frame by hand, since 40 random power cuts did not find it.

**Attacks on this fix and N1166's that found nothing.**

- `no_crash_loses_a_write_after_a_gap_or_makes_the_store_forget_the_gap` kills the store, or cuts its power, at each step from the start to the file's removal.
- 115 other seeds of each search in `harsh.rs`, `hot_cells.rs` and `full.rs` passed.
- Those searches seldom go back. So a trial build made the file `gap` at about two of three starts, and dropped the check that no cell must move. It passed 140 seeds of each in `harsh.rs` and `hot_cells.rs`, and 20 of each in `full.rs`.
- Placements are random, so the tests in `old_cells.rs`, `hot_cells.rs` and `went_back.rs` were run 20 times. None failed.
