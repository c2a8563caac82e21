# Cleaning ahead of the guest

## The problem

[Journal 1560](1560-the-second-engines-baseline.md) left the main load at 0.86 of 1c2f3c5's I/Os for each CPU-second, with a p99.9 of 50 ms for reads and 371 ms for writes.

The profile is flat: 49% is in the kernel (sending 15%, waiting 11%, submitting to the disk 10%), and no function of ours or of a library reaches 4%. So we counted and traced instead.

- **Twelve of fifteen commits a second starved a write.** A holder cleaned again only after its guest had used up the last gain. A cleaning gains about a quarter of its room,
  so a volume that had once run short stayed at the least room, 16 parts, for good. The guest's share also left out the room that the commit's own index takes.
- **A third of the spare space was not given out.** It was divided by the number of a volume's groups, half was kept back, an idle and empty volume kept the 512 MiB that it had got on empty disks, and closers had 3%.
- **A cleaning sent up to 12 MB in one turn** of the thread that also serves its guest.

## What each change gained

One run of 9 or 10 s each, on an aged cluster of the baseline's size. Each group of rows had a machine of its own, so compare only within a group. The daemons were restarted between rows.

| | quota, parts | I/Os for a CPU-second | p99.9 of reads; writes, ms |
|---|--:|--:|--:|
| *1c2f3c5* | | 1,331 | 61; 76 |
| **Cleaning until the target is reached,** with the index's room counted, a freer pace, and batches of one segment read at once | 2,323 | 1,131 | 20; 33 |
| *1c2f3c5* | | 1,294 | 8; 17 |
| that, and the cleaner's reads in the disk's bulk lane, which is 64 KiB wide while guests read | 2,303 | 1,091 | 16; 20 |
| **… 256 KiB wide** | 2,312 | 1,222 | 17; 21 |
| … 128 KiB wide | 2,371 | 1,393 | 17; 49 |
| … 128 KiB, and one entry in flight, not 8 | 2,364 | 1,389 | 16; 22 |
| … 128 KiB, and one frame of the journal in flight, not 4 | 2,363 | 1,353 | 15; 17 |
| … 128 KiB, and one batch of copies in flight, not 2 | 2,333 | 1,166 | 11; 16 |
| *(a machine whose disk stalled; 1c2f3c5 was not run)* | | | |
| 256 KiB, and **the spare space shared by data** | 2,435 | 1,403 | 71; 121 |
| … and one write of 288 KiB for a link in a turn | 2,397 | 1,477 | 13; 19 |
| **… of 96 KiB** | 2,419 | 1,576 | 15; 343 |
| … of 96 KiB, and batches of 6 parts | 2,426 | 1,529 | 8; 10 |
| the group's first row again | 2,358 | 1,522 | 22; 494 |

Bold rows were kept. Only two gains are beyond the noise, and both are counts. The first change left no write waiting for space in 209 commits.
The larger quotas took the bytes that servers receive for each byte of 64 KiB writes from 8.4 to 7.1.

The CPU column follows the amount of cleaning in each short run, which went from 5.3 to 8.1 bytes for each of the guest's, and not the setting.
The smaller writes and segments rest on single runs, and the width of the bulk lane showed no gain by itself.

## What failed

- **Batches of 6 parts.** A test of a volume at exactly its least quota then got ENOSPC, probably because fewer neighbours come together and the index grows.
  So a batch is still read and sorted as one segment's worth, and is stored in segments of 6 parts, one at a time. That form was timed only with all the rest.
- **Victims by age and garbage.** Simulated with these sizes, the root of the age saved 5 to 6% of the writes under the skewed load, and cost 2% under the uniform one. Not built.
- **Spare space by the rate of writing.** By calculation it saves 17% of the copies at the main load's skew, but a quota falls only with a new log. Not built.

## In turns

756963bc against 1c2f3c5, as in journal 1560 but with rows of 6 s, 100 s of ageing (1.4 to 1.7 passes), and no `overwrite` row. No run had an error or a wrong byte.

| | 1c2f3c5 | 756963bc |
|---|--:|--:|
| seconds that the cores waited for the host | 4, 1, 77 | 27, 149, 72 |
| 4 KiB writes, thousands a second | 9.6, 8.2, 7.6 | 23.9, 17.4, 12.0 |
| 4 KiB reads, thousands a second | 30, 30, 24 | 93, 48, 56 |
| a lone write, median, ms | 1.65, 1.63, 2.29 | 0.74, 0.71, 0.87 |
| … p99.9, ms | 6.6, 5.8, 7.8 | 5.3, 8.3, 9.1 |
| 64 KiB writes, MB/s | 272, 262, 211 | 153, 116, 133 |
| … network bytes for a byte | 2.0, 2.0, 2.0 | 10.4, 10.0, 10.0 |
| 1 MiB writes to empty volumes, MB/s | 440, 396, 292 | 759, 881, 823 |
| 1 MiB writes over aged data, MB/s | 474, 510, 443 | 704, 368, 539 |
| 1 MiB reads of fresh data, MB/s | 1,402, 1,424, 1,028 | 2,649, 2,692, 2,495 |
| 1 MiB reads of aged data, MB/s | 1,252, 1,592, 1,127 | 1,133, 743, 920 |
| the main load, I/Os for each CPU-second | 1,214, 1,327, 1,236 | 1,116, 960, 1,057 |
| … p99.9 of reads, ms | 18, 7.5, 53 | 14, 29, 18 |
| … p99.9 of writes, ms | 26, 11, 61 | 16, 63, 20 |

Since the host had disturbed four of those six runs, the small reads and the main load were timed once more, with `--rows read-4k,mix --duration 15` and 80 s of ageing (1.0 to 1.3 passes).

| | 1c2f3c5 | 0c57bf5d |
|---|--:|--:|
| seconds that the cores waited for the host | 158, 0.2, 0.3 | 134, 0.5, 0.7 |
| 4 KiB reads, thousands a second | 21, 33, 29 | 87, 88, 86 |
| the main load, I/Os for each CPU-second | 1,067, 1,414, 1,300 | 1,264, 1,266, 1,166 |
| … p99.9 of reads, ms | 1,166, 6.1, 17 | 15, 14, 16 |
| … p99.9 of writes, ms | 1,190, 11, 34 | 18, 18, 207 |

The medians of the CPU give 0.97, but both undisturbed turns give **0.90, so level CPU is missed.** The writes' usual tail fell from 371 ms to about 20. The cause of the 207 ms is not known.

## Wrong guesses

- **That the hottest volume outran its cleaner.** The trace showed the colder ones starving.
- **That promising 99% of a disk and seven eighths of the spare would raise the quotas.** They stayed at 2,313 until the spare was divided by data.
- **That 1,400 to 1,570 on one machine meant a lead over 1,300 on another.**

## Next

A slot's proof page takes 6% of the disk, which as room for garbage would save about a quarter of the copies. Beyond that, an Append still costs each of six servers two wake-ups.
