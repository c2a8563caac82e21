# 1070. N1070 and N1071: two bugs of the stamps

Both were found by an attempt to break [N1061's fix](1061-an-old-file-of-cells.md), first by reading and then on the fake disk. Both are fixed.

## N1070: cells took the room that their stamp needed

**How it showed.** Another program had filled the file system but for five pages, and the ballast was gone. Trimmed cells moved to a new file and took those pages. Their stamp was refused, so all of them were given up and tried again, with the
same end. No space was freed in a minute. Without stamps, the same store freed it.

**The fix.** The two pages of the stamps are taken from the file system before a file's first allocation.

**The cost.** One `fallocate` on the loop's thread, for each file after each start, and again while it is refused. A move to a new file needs three free pages, where it needed one before there were stamps.
A file system that copies on write, or lacks `fallocate`, keeps no room for a stamp. That was not tried.

**The test.** `trims_free_space_on_a_full_file_system_though_their_file_has_no_stamp_yet` fails without the fix.

## N1071: a cell that left an old file got its summary back

**How it showed.** A start found an old file, and dropped the summaries in memory. The checkpoint that saves this was refused. Meanwhile a cell moved to another file, with its old slots, and the power failed. The next start replayed
the summary, found no cell of that extent in the old file, and gave an old version under that summary.

**The fix.** Until that checkpoint, a write-back of a cell from an old file first logs its extent's present summary, which is none unless the member has read the records since. That costs one entry.

**The test.** `a_cell_that_leaves_an_old_file_before_a_checkpoint_gets_no_summary_back` fails without the fix.

## What held

| attack | test |
|---|---|
| Real processes: a stopped server gets a file whose slots are all three write-backs old. Once it is in sync, two others are killed, so that the read needs its fragments. | `a_server_with_an_old_file_of_cells_catches_up_before_it_is_in_sync`, which fails if the stamps are not compared |
| An old file, on a file system with no free page and no ballast | `a_store_with_an_old_file_starts_reads_and_deletes_on_a_full_file_system` |
| Either page of the stamps can never be read, through writes and restarts | `a_stamp_that_can_never_be_read_stops_nothing_and_costs_no_block` |

The first form of the test on real processes passed without N1061's fix too. A server that stops just after a write has saved no summary of that extent, so the test restarts it once more.
