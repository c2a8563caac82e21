# 1232. N1232: the moves after a start had emptied some tests

N1232 is fixed. It came with [N1165's fix](1230-every-cell-moves-after-a-start.md), and was a fault of the tests alone.

**How it showed.** A start was made to put saved pages back without looking at their frames' marks. Four tests of N850 and N940 used to fail on that. Now they passed, with all other tests of crashes, rot and old cells.

**The cause.** Their cell moved after the start, and its new placement ruled the saved pages out before the marks could. Likewise, `outlives_faults` counted the moves after its starts as moves for counters,
so its demand for more than ten of those could no longer fail.

**The fix.** The four tests call `forgetting_its_start` on the store that writes the later history, and fail again without the marks. `outlives_faults` counts only cells that have already moved since the start.
`all_rot_is_found_by_a_scrub_or_a_read_and_costs_only_what_it_touched` calls it too where the rot strikes a running store, since its writes in place had fallen from 160 to 12.

**The searches** still write in place:

| search | writes in place before | after |
|---|---|---|
| the two for an exact prefix, in `harsh.rs` | 1,700 | 1,400 |
| files that are mixed with their past | 1,480 | 1,430 |
| the two in `hot_cells.rs` | 30,800 | 28,900 |
| the four in `full.rs` | 15,300 | 7,600 |

Tests also still fail if a counter does not step, if a later record does not outdate a saved page, or if a record of a cell that must move does not take the counter 15.

The usual seeds of `outlives_faults` now have 21 to 71 moves for counters, the same in each run. Two of 80 other runs had too few, and found nothing else.

**The saved pages after a gap.** No test failed if a start trusted those, with or without the moves, since the marks ruled the same pages out. They do not if the gap comes after the frame that a page follows.
`nor_one_that_only_the_frames_in_a_gap_had_outdated` now has that case, and without the rule an overwritten version comes back. `a_store_with_a_gap_starts_with_a_rotten_slot_and_an_unreadable_saved_page` fails if such a start waits for a page that it would not use.
