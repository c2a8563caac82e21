# Where the targets stand, again

The rows of [PERFORMANCE.md](../docs/PERFORMANCE.md) were measured again on the product of `1276b68`, after the work told in
[0048](0048-a-servers-turns.md), [0050](0050-fewer-frames-and-shorter-waits.md) and [0051](0051-small-caches.md). Only the larger
block sizes and the baseline were not. The earlier column is [0031](0031-where-the-targets-stand.md)'s.

| | earlier | now | target |
|---|---|---|---|
| the number | 2,879 at 12,800 a second | 3,939 at 18,900; from 1,486 to 4,002 in seven searches | 4,000 at 20,000 |
| with small caches | 777 at 250 | 1,354 at 1,300, which is luck | |
| small caches, with 20,000 offered: carried; write p99.9 | 13,800; 1.2 s | 19,700; 48 ms | |
| 4 KiB writes against Ceph: rate, per CPU-second | 29×, 69× | 35×, 74× | 30×, 70× |
| 4 KiB cached reads | 22×, 40× | 22×, 42× | 25×, 50× |
| a lone write against nbdkit | 2.7× | 2.9× | 2.5× |
| read p99.9 over the median, with a slow liar, on the main load | 4.1 to 4.7 | 3.6 to 4.5 | 3 |

The last row gained only because gathering lengthens the median. The p99.9 itself went from 3.1–3.5 ms to 3.7–4.4.

**The number was searched for seven times in an hour**, on one build, with nothing else running in this VM.

| search | I/Os per CPU-second | at a rate of | with 20,000 offered | runs within the bounds there |
|---|--:|--:|--:|--:|
| 1 | 1,486 | 1,200 | 3,627 | 0 of 3 |
| 2 | 2,903 | 12,300 | 3,605 | 0 of 3 |
| 3 | 1,924 | 3,100 | 3,510 | 0 of 3 |
| 4 | 2,683 | 10,200 | 3,532 | 0 of 3 |
| 5, half an hour later | 4,002 | 21,100 | 3,609 | 0 of 3 |
| 6 | 3,939 | 18,900 | 4,178 | 3 of 3 |
| 7 | 2,990 | 13,300 | 3,941 | 2 of 3 |

The tables have the sixth, which is the median of the last three; the median of all is 2,903. **So the target is reached
when the host is calm, and not reliably.** During the first four the VM stalled for 20 to 50 ms every few seconds. The old
build, run in turn with the new, had the same stalls in the same minutes: both kept the bounds in 3 of 12 runs at 20,000.
Many reads took 22 ms, which fits a second server pausing while the first stutters, so that a read waits for its timer.

**The search changed, and each change can only raise the figure.** It now retreats from a lucky step in eight steps and not five.
And after the first search above, which failed at 10,000 by a stall and at 20,000 by a little and so never looked between them, it
climbs by √2 and not by 2. For what the code gained, see the runs in turn in [0048](0048-a-servers-turns.md): 3 to 7%.

Four more rows were measured twice, since they missed during those stalls. The tables have the second, and
[`other-runs/`](../results/performance/other-runs) has the first and the other searches.

| | first | second | target |
|---|--:|--:|--:|
| sequential writes at 64 KiB blocks, against Ceph | 0.99× | 1.85× | 1.3× |
| disk reads a second, against fio | 0.70×, just under | 0.86× | 0.7× |
| 4 KiB writes against the crash-only build | 0.89× | 1.02× | 0.9× |
| 4 KiB reads with a slow liar, p99.9 over the median | 2.5 to 3.9 | 2.4 to 3.2 | 3 |

Sequential writes of the old and the new build in turn gave 1,000, 1,162 and 1,059 MB/s against 989, 855 and 1,013, so they may have lost a little.

**What is short, and why we stop.**

- *Cached reads* spend half of their time in the kernel and in waiting for memory. What is left to try is worth 5% apiece, and they need a sixth.
- *A lone write* is two rounds with a sync in each, against nbdkit's one. Spinning servers reach the target, at six cores for one guest ([0034](0034-a-lone-write.md)).
- *The main load's tail over its median* is set by the sizes of its reads, with a liar or without. Only a longer median would meet it.
- *With small caches*, one read in a thousand is of 1 MiB, and costs the disk that all six servers share 200 reads.
