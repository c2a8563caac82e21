# 1061. N1061: an old copy of one file of cells gives old versions

**This is fixed here for a whole file that a start finds. The rest was fixed later, as [N1160](1160-a-counter-came-round.md).** The fix had two bugs of its own, [N1070 and N1071](1070-two-bugs-of-the-stamps.md).

**How it showed.** On the fake disk. A file `cells-PAGES` is replaced by an older copy, while the catalog and the journal stay. A slot that is one or two write-backs behind fails its check, and its block is lost, as it should be.
One that is three behind, or any multiple of three, passes. The catalog still has the extent's summary, so the member finds itself equal to its peers, says that it is in sync, and answers with the old version.
It is then a faulty server that does not know it. Reads stay right unless f others are faulty too.

**The cause.** The table has two bits for each block, and nothing else says how old a slot should be.

**The fix.** Each sync of written cells includes a [stamp](../docs/STORE.md#stamps) in their file, which the table then names. A start that finds only lower stamps drops the summaries of the extents in that file.
The member reads their records, finds that they differ from its peers', and reports no block before it has caught up on it. A running store that finds its stamps gone back stops, and is opened afresh.

**Why it is safe.** The table names only a synced stamp, and the next one goes to another page. A start syncs the files first, since a killed process may have left a stamp unsynced. So no power cut makes a file look old.
And if one did, no block would be lost: the store forgets only summaries. Taking the old file's blocks for lost was rejected for that reason, since rot in one page, or disks that lie about a sync, would then cost whole files.

**The cost.** Each sync of the write-back reads two pages and writes one more, in each file that it covers. The time of that was not measured. Each file of cells takes 8 KiB more, for good.
A start syncs each such file. After an old file, or rot in its newest stamp, the server reads its disk once for the scrub and those extents once more for the member. The format stays `slots-8`, which had not been released.

**What this left.** An old range of a file whose stamps are current, which is the same as a disk that drops a multiple of three writes of a slot. The next write of the block ends that. So does a resync of its extent, which begins
when a read or the scrub finds one of the extent's other blocks lost. So it takes a range in which every changed slot of some extent is a multiple of three steps behind.

A whole file that goes back while the store runs is noticed only at its next sync, the next scrub or the next start, since a read does not look at the stamps. A cell that moves to another file meanwhile is never suspected.
`nor_a_whole_file_that_goes_back_under_a_running_store` showed that.

| option | why not |
|---|---|
| The scrub compares an extent's slots with its summary | It cannot. A summary is a hash chain of the Commits since some past moment, so it does not follow from the records. A sum over the records would need the replaced version, which a write does not read. |
| The scrub drops each summary that it passes | Every pass of every server would make all its peers read and list all their extents too, and the old version would still be served until then. |
| A wider counter | The table is in memory, and each bit more for each block costs 32 MiB for each TiB of 4 KiB blocks that the server has a share in. A slot can still come round. |

**The tests** are in `old_cells.rs`. `an_old_file_of_cells_costs_the_summaries_of_its_extents_and_nothing_else` is the case that showed the bug. The others crash the start that finds the file, replace it while the store runs, rot the stamps,
refuse them, and cut the power after a kill. `nor_one_that_is_three_writes_old` restores all of a file but its stamps, and failed until N1160.

With the fix, 60 other seeds of each search in `harsh.rs` passed. So did 50 power cuts of real processes with `cuts.py`: 20 plain ones, and 30 with `--garble`, of which 10 came after errors.
