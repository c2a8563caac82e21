# Small caches

**Problem.** With caches of a sixteenth of the fragments, the number was 777 at 250 a second. Even a few hundred requests a
second saw waits of 7 to 17 ms. So we logged every turn, fetch and write of each server, and every request of the generator.

**What the trace showed**, at 10,000 a second. All six servers share one virtual disk.

| | reads of the disk a second, before | after |
|---|--:|--:|
| pieces, for requests | 20,100 | 18,200 |
| pages, for requests | 6,400 | none |
| pieces, for the collector | 25,000 | 11,000 to 33,000, as it comes and goes |
| of all these, with the loop waiting | 66 | none |

- A third of the index was not in memory, since pieces took two fifths of the cache. Half of those were retired ones, and
  the rest mostly written and never read. Dirty pages then also forced twice as many checkpoints.
- A request waited behind any parked one of its extent, and meanwhile its own pieces were evicted. Then it read on the loop.
- The collector sent up to 128 reads at once, on all servers together, and most eagerly just after a large write.
- **The long waits at low rates are reads of 1 MiB.** After overwriting, such a run lies in 30 to 60 places on each of five
  servers. That is about 200 reads of the one disk, which take it 3 ms; fio's bursts of 200 have a mean of 3.2 ms too. The
  whole request takes 6 ms alone, and 9 within the main load. These are one read in a thousand, just what p99.9 leaves out.
  So a run keeps the bound of 5 ms only if it happens to draw few of them, at any rate.

**Kept** (`913419a`).
- A full cache takes a piece only at its second read, or when one that was read is overwritten. The index may have fifteen
  sixteenths. What is fetched for a request stays at hand for that turn, outside the cache, and is fetched again if it has moved.
- A parked request holds up only those of its link that share blocks with it, unless both only read.
- A fetch sends its reads in volleys. Background volleys are small, and wait up to eight turns for a moment with no sync and
  no request's read in flight. They grow as garbage passes its threshold, and lose all limits at three eighths over it.
  Background writes wait for such a moment too. That made no difference that six runs each way could show, cached or not.

The row `number-uncached`, on an idle AMD EPYC VM: `551bd1c` against `5c4eff6`, three times each in turn. The median, and the worst.

| | before | after |
|---|--:|--:|
| the number: I/Os per CPU-second | 809 (608) | 917 (757) |
| at a rate of | 303 (123) | 194 (98) |
| write p99.9 at 5,000 and at 10,000 a second, ms | 22 (35), 35 (36) | 11 (13), 25 (51) |
| read p99.9 at the same | 12 (15), 15 (19) | 11 (11), 14 (25) |
| 20,000 offered: I/Os a second | 16,477 (10,567) | 19,899 (19,658) |
| I/Os per CPU-second | 2,474 (1,872) | 2,682 (2,593) |
| read and write p99.9, ms | 656 (1,800), 791 (1,807) | 58 (101), 96 (162) |
| flat out, in three seconds that follow each other | 11,885; 12,149; 12,844 | 22,050; 15,255; 9,918 |
| one server, scattered writes on 31 million fragments, a second | 24,499 (21,666) | 26,354 (22,612) |
| the same on 262,144 | 59,242 (58,538) | 67,845 (61,417) |
| its peak memory with 31 million, MiB | 1,047 | 941 |

**So the number itself has not moved**, and its rate is a matter of luck. What has moved is the load that can be carried:
on a Xeon, 5 of 12 runs of 2 s at 8,000 a second kept both bounds, and in the last eight the write p99.9 was 7.0 to 10.6 ms.
Flat out, the first second borrows from the third: the collector gives way, and then catches up. The large store gained less
than the small one, so its share fell from 0.41 to 0.39. Neither is the 0.50 of [0035](0035-an-index-that-need-not-fit.md).

This index only just fits, at 26 MB in 32. With a quarter of that cache, 4 KiB writes at 4,000 a second had a p99.9 of 5 ms,
though seven in ten had to read a page first.

**Reasoned about, with fio's figures, and not built.** This disk takes 6.5 µs for a read of up to 8 KiB, and moves 1.7 GB/s.
- *Reading in sectors of 512 bytes.* A read of 1.5 KiB is no quicker than one of 8.
- *Collecting by reading whole segments.* 16 MiB take about as long as the 1,600 reads of what lives in them.
- *Cutting a large read into runs that overlap each other's work.* The disk's 3 ms would remain, and the reply after them.

**Wrong guess.** We expected the cache to hold the hottest pieces once writes no longer flushed it. It has under 2 MB left
for them, and saves about a fifth of the requests a read, as before. The gain is the index's.

**Not measured:** a disk for each server, where a read of 1 MiB would cost each 40 reads, and not one of them 200.
