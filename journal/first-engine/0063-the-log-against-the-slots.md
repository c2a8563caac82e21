# 0063. The log against the slots

**The problem.** Two stores stood behind one interface: the log, with [back-pressure](0064-back-pressure-and-a-lived-in-benchmark.md), and
[the slots](0062-a-journal-and-fixed-slots.md). Only one was to stay, and neither had been measured at full size.

## The figures

`stonework-lab bench` at `924975b`, on an idle AMD EPYC VM with one virtual disk: 4+2, 4 KiB blocks, 8 GiB, caches of 1/64, 16 cores. Each column is **one run**, and
these are all that there were of that commit. Ageing was cut off after 150 s, and the log's after 60 s, which favours it.

| | slots, 85% | log, 85% | slots, 30% | slots, 95% | Ceph, three replicas |
|---|--:|--:|--:|--:|--:|
| times overwritten | 0.90 | 0.28 | 0.96 | 1.00 | 1.00 |
| 4 KiB writes a second | 3,194 | 3,519 | 4,130 | 4,653 | 5,169 |
| for each CPU-second | 824 | 770 | 1,285 | 1,395 | 404 |
| 4 KiB reads a second | 16,268 | 10,601 | 20,257 | 18,884 | 30,379 |
| for each CPU-second | 3,467 | 2,368 | 4,504 | 4,374 | 2,134 |
| the device's reads for each | 5.48 | 9.24 | | 5.15 | 1.00 |
| disk reads for a cold fragment | 1.10 | 1.88 | | 1.07 | |
| 64 KiB writes, MB/s | 122 | 39 | 117 | | 119 |
| 1 MiB writes, MB/s | 448 | 50 | | | |
| 1 MiB reads, fresh, MB/s | 1,266 | 1,339 | | | |
| 1 MiB reads, aged, MB/s | 1,028 | 790 | 1,212 | 1,158 | 731 |
| the files' peak over the data | 1.74 | 1.98 | | 1.73 | |
| failed writes | 0 | 0 | | 0 | 0 |

The run at 30% was ended by our own time limit in its last row, so it was not read back. Ceph gave no reply for 120 s under the main load, which ended its run before the 1 MiB
writes; we do not know why. The log at 30 and 95% was left out for lack of time. Its rough figures are in 0064: it overwrote at 116 to 142 MB/s at 30%, where the slots did 55 on another machine, and at 3.7 MB/s at 95%.

On a busy machine, where only the counts mean anything, the slots were overwritten flat out for ten minutes at 95% full: 36 MB/s, no error, a longest wait of 1.3 s, and files of at most 1.73 times the data.
With a cache of 1/1,000 a cold fragment took 1.02 reads.

## The choice

The slots. On a full disk they write large requests three to nine times as fast, read small ones 1.5 times as fast, and keep within 1.8 times the data, which the log cannot. Small writes were a tie, and
on a disk that is two thirds empty the log is probably the quicker writer. But disks are bought to be filled.

The last commit that has the log is `b3c6c4e`. With it went 8,300 lines, the setting `engine`, the hints that had the processor fetch its index, and of `Storage` the swept version, one of two ways to store a piece and one of two to list
the notes.

## Where the time goes

We had expected to beat three replicas at small writes, and did not. The kernel's counters for each row say why. The disk's queue held 120 to 260 requests under small requests, while 3 to 6 cores worked.

- **A small write cost 11 or 12 reads and 5 writes of the disk.** Each of six servers read the slot to learn its version, and again to write it back. The first of these reads has since gone.
- **A small read costs 4 or 5 reads**, and a replica's costs one. This disk gave about 100,000 a second, so 0.9 of Ceph's 30,000 is out of reach while six servers share it.
- **Comparisons read too much.** During the small reads the disk delivered 900 to 1,000 MB/s, of which the fragments' pages explain half. We ascribe the rest to comparisons, which read an extent's 1.2 MB of slots to
  sum it up, and again to list it. They rest only between pages, and listing is charged to the throttle at 24 bytes a block where it now costs 1,152. Comparing without pause doubled the main load's CPU time. **This is not fixed.** A digest for each cell, or a rest within a page, would be
  the next step.
- **Fullness costs nothing that we could see.** The run at 85% is slower than both of its neighbours. It was the first in a fresh VM, and had one more row before the others, so comparisons fell into other rows.

## After the removal

One more run, at `e5dc764`, in another such VM. That commit has quick writes, and its writes no longer read their slots first; we cannot say which of the two gained how much.
[0091](0091-the-targets-measured.md) has later figures.

| at 85% | `924975b` | `e5dc764` | three replicas, then and now |
|---|--:|--:|--:|
| 4 KiB writes a second | 3,194 | 7,297 | 5,169; 4,922 |
| the disk's reads and writes for each | 12; 5 | 5; 5 | 0; 5 |
| 4 KiB reads a second | 16,268 | 15,991 | 30,379; 25,393 |
| 64 KiB writes, MB/s | 122 | 178 | 119; 147 |
| 1 MiB writes, MB/s | 448 | 634 | 174 |
| 1 MiB reads, aged, MB/s | 1,028 | 1,126 | 731; 726 |
| the files' peak over the data | 1.74 | 1.68 | |

Ten minutes of overwriting at 85%, on the busy machine, gave 69 MB/s, no error, and files of at most 1.66 times the data.

One server with 1.6 and with 15.7 million fragments, also on the busy machine, wrote 8,193 and 3,497 a second, started in 0.24 and 0.29 s, and then took 42 and 58 MB, which extrapolates to 5.8 GB when full.

**The price is paid with cached data.** Against the old log on an empty disk, small writes fell to 0.78 and large ones to 0.66. A small write now reads its page to write it back, and a large one goes to the disk twice: 3.5 bytes for each of the
user's, where the log wrote 2.0. Three runs of each figure were planned, and there was time for one.

## What failed

Taking one byte out of the journal's records moved the moment at which a test of a 95% full store asked for room, and it was refused. A cell on its way to the disk counted twice, as a promise and as a place: 0.7% of the room. It now counts once.
