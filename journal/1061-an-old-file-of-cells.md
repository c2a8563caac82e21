# 1061. N1061: an old copy of one file of cells gives old versions

**This is open.** [STORE](../docs/STORE.md#faults) has stated the limit for dropped writes. One restored file reaches it with a single fault.

**How it shows.** On the fake disk. A file `cells-PAGES` is replaced by an older copy, while the catalog and the journal stay. A slot that is one or two write-backs behind fails its check, and its block is lost, as it should be.
One that is three behind, or any multiple of three, passes. The catalog still has the extent's summary, so the member finds itself equal to its peers, says that it is in sync, and answers with the old version.
It is then a faulty server that does not know it. Reads stay right unless f others are faulty too.

**The cause.** The table has two bits for each block, and nothing else says how old a slot should be.

**What ends it.** The next write of the block does. So does a resync of its extent, which begins when a read or the scrub finds one of that extent's other blocks lost. An old copy of the whole directory is no such case, and neither is an empty one.

**Options, of which none was built.**

| option | why not |
|---|---|
| A wider counter | The table is in memory, and each bit more for each block costs 32 MiB for each TiB of 4 KiB blocks that the server has a share in. A slot can still come round. |
| A stamp in each file of cells, which the catalog names | It finds a whole old file, but not an old range of one. Each sync of the write-back needs one more write, in a new format. |
| Check every extent against its summary at each start | A start would read the whole disk before the member may answer. |

**The tests.** `nor_one_that_is_three_writes_old` is expected to fail. `an_old_file_of_cells_gives_no_version_that_is_one_or_two_writes_old` is its control.
