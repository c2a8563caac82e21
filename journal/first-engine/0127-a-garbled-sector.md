# 0127. L27: a sector that a power cut garbles took a neighbour's block

**How it showed.** `a_disk_that_garbles_a_torn_sector_loses_no_acknowledged_block` cuts the power of a fake disk
that leaves noise in one of eight sectors that were being written. In 80 cuts the store lost 188 acknowledged blocks. It said so of each, and
gave no wrong bytes. One cut can do that to the same block at several servers.

**The cause.** A write-back rewrites whole pages in place, and those hold the slots of neighbours that the journal no longer has.

**The fix.** Those pages first go to [a double-write file](../docs/STORE.md#the-double-write-file) of fixed length, and a start puts them back.

A server's `revision` file was overwritten within one sector. It now has two halves with checksums, which take turns. Frames, checkpoints, moved cells and spilled pieces
are whole pages that hold nothing else, and `revocations` is replaced by a rename. The manager's database had [the same weakness](0681-a-garbled-header-of-the-database.md).

**Why it is safe.** Take a page that was being written as the power failed, and a written block with a byte in it.

- If the block's record was dirty and durable when the job began, the journal has it. The cell's pin does not move until the job ends, which is after the sync.
- Otherwise it is one of the saved page's neighbours. If the journal has a later record of it, that is still dirty, since a cell has one job at a time.
  If not, the saved bytes are the block's.

So that page is put back. Any page that is put back has, for each clean block in it, the bytes from a moment since which the journal shows no record of that block, at the same
location. The journal shows all records since then, because pages from before its tail are ignored, and so are all after a gap. An allocation that another cell has taken fails the comparison of locations.

The file is reused only when every write that relies on it has been synced, even one that the file system refused halfway. A start syncs what it has put back before it erases the file. That
covers a power cut during the start, and the unsynced writes of a killed process. It also [waits for that process's transfers](0110-a-killed-servers-late-write.md) to this file. The file takes its space when the store is made.

**The tests.** The test above is unchanged but for its mark. It failed with the saving switched off, and so did these new ones: `nor_does_it_lose_one_that_came_from_the_cache`,
`nor_if_the_power_fails_again_while_the_saved_pages_are_put_back`, and `so_they_do_on_a_disk_that_garbles_the_torn_sectors_of_every_file`, which is the harsh model.
`an_outdated_saved_page_is_put_back_neither_over_a_later_write_nor_over_another_cell` and `a_write_that_a_power_cut_garbles_leaves_the_promise_that_was_shown` are new too.
Five rules were broken by hand in turn, and tests noticed each: the later records, the location, the clean blocks, the start's sync, and the reuse of the file.
`nor_if_the_write_that_garbles_it_was_refused_halfway` fails without the sync after a refused write, and the test of `revision` fails if every write goes to one half.

**On real processes,** `lab/audit/power/cuts.py --garble` leaves noise in one of eight sectors that were not durable, in every file of every node. Four runs with 54 cuts, one run with `--errors`, garbled 33,610 sectors, and no store lost a block.
With `--ignore dsync:double-write`, a store had lost five at the first cut of the servers. [N850](0850-a-saved-page-outlived-its-frames.md) and [N851](0851-no-room-to-put-a-page-back.md) were found in this fix later.

**Tests that changed.**
- `a_disk_that_garbles_a_torn_sector_loses_neighbours_and_says_so` asserted the bug. `a_garbled_sector_whose_saved_page_has_rotted_loses_neighbours_and_says_so` has its schedule and its checks, with rot in the new file.
- The test of failed writes and that of a predecessor's transfers also cover the new file. The former writes a neighbour for that.
- The fake disk garbles only writes, and not what a hole or a truncation has replaced. No earlier test had both.

**The cost.** For 4,096 overwritten blocks at 4+2, on the fake disk with a cache of 1 MiB:

| | bytes written for each, before | after | syncs, before | after |
|---|--:|--:|--:|--:|
| scattered, 4 KiB | 10,988 | 17,576 | 318 | 472 |
| scattered, 64 KiB | 39,407 | 46,960 | 330 | 622 |
| runs of 1 MiB | 5,420 | 5,420 | 26 | 26 |

The syncs are those of frames, batches and cells. No more is read. The file takes [up to 4 MiB](0521-a-short-double-write-file.md), and a start reads it and adjusts its length. The format is `slots-6`, and older disks are refused untouched.

**An attempt that was not kept.** The store never wrote in place: every write-back moved its cell. It lost no block, but wrote 4 times the bytes for scattered blocks of 4 KiB, and 13 times for 64 KiB. Every overwrite
would also have needed free space. Putting the neighbours into the journal is worse, since emptying the journal would then need room in it.
