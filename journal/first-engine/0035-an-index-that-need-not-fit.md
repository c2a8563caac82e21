# An index that need not fit

**Problem.** A full server has 5 TB of fragments, 4.9 billion of them at 4 KiB blocks. The table of pages was in memory,
which comes to 3 GB and is all read at a start. A page in memory took 9 KB, three times its size on disk, so with small
caches the index did not fit either, and a 4 KiB read cost 7.6 reads of the disk where it has five fragments. A random
write decoded and encoded a whole page, and with 30 million pieces writes ran at 0.43 of their rate.

**Pages stay packed.** A page in memory is its bytes from the disk. Only a slot that has changed, or has a cached piece, is
opened, and the clock closes it again. A look at a closed slot skips through the ones before it, and a cursor makes a run
cost one scan. A change is spliced in: the slots after it are coded again only until the old bytes mean what they meant.
At first every scan built every slot, 3.4 pages' worth for each write, and that was a fifth of the server's CPU.

**The table is paged.** Each extent has a *chapter* with the places of its 16 pages, and memory keeps only where that is.
An extent with one page, as with 64 KiB blocks, has no chapter. A damaged chapter would cost 1,024 records where a page
costs 64, so it is written twice, in different sectors. The catalog is now sorted, and folded by a merge.

One real server with a cache of 512 MiB, on an idle AMD EPYC VM, under `stonework-lab intake`: scattered 4 KiB writes, 128
in flight. Three runs each; the median, and the worst.

| fragments of 1 KiB | writes a second | of the first row | p99.9, ms | peak memory, MiB |
|---|--:|--:|--:|--:|
| 262,144 | 50,791 (46,254) | | 4.5 (5.4) | 606 |
| 10.5 million | 26,858 (22,642) | 0.53 | 10.6 (43.4) | 1,092 |
| 31.5 million | 25,626 (23,901) | 0.50 | 15.2 (25.9) | 1,224 |

So a half is reached, with nothing to spare: against a store that fits the processor's caches (23,000 fragments) it is 0.4.
The loop's one core is the limit. After a kill, the largest served again in 0.5 s.

With a cache of a sixteenth of the fragments, a random 4 KiB read now takes 4.9 to 5.0 reads of the disk, where it took 7.5.
That is 19,770 (18,148) reads a second against 16,337 (14,545), on a busy machine, and 81% of what fio gets from the disk.

**Options that were reasoned about, and not built.**
- *Logging single records, and merging them into pages later.* It pays when a buffer gathers several changes for each
  page. A million changes at random are two for each page at 30 million pieces, and one for every 76 pages on a full
  server. More levels would need filters in memory, in proportion to the data, or more reads. Skewed writes already share
  pages between checkpoints.
- *A Prepare that does not read the record.* Its Commit must, to compare versions and to free the old piece, so it would
  move the read and not save it. The Prepare's read leaves the page in the cache for the Commit.
- *Leaves of a tree in place of chapters.* Nothing would be left in memory for an extent, but a random write would write
  two pages. The member keeps a summary of each extent in memory in any case.

**What it costs.** Memory still grows with the data, by about 200 bytes for each extent (4 MiB of the user's), of which
the member has a quarter. And the process takes about twice its cache and 200 MiB more. Some of that was the allocator
rounding a piece of 1,089 bytes up to 1,280, which the cache has counted since; we take the rest for holes in its heap, but
have not shown it. A cold read takes a chapter, a page and a piece, one after the other. If a
whole file of the index is lost, so are the extents whose chapters were in it, and not only its own pages.

**Wrong guesses.**
- We evicted pages that had been idle for 16 rounds of the clock, even when the whole index fitted. With a small cache
  that is under a second, and each pass of the collector read them all again. Flat out, the main load with small caches
  went from 11,700 to 16,400 a second when that stopped (one run each, on a busy machine).
- A checkpoint wrote twice as many pages in a step as had been dirtied since its last step. Once it was paced, steps came
  rarely, and one held the loop for 2 to 5 ms.

**Nothing waits for the disk on the loop** now for a Fetch, which is read ahead by its versions, or for an extent's
summary. A Void, a mend whose pages have been evicted, and opening a file whose inode is not cached still can.

**The format is `log-2`**, and a test pins its bytes to that name.
