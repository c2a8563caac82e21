# The table at the release

These are the runs behind [PERFORMANCE](../docs/PERFORMANCE.md), in their order. `lab/interfaces/turn` on the branch `tails-final` drove them, with rows of 6 s. 9c007954 was aged for 50 s, and 1c2f3c5 for 8.

| | 9c007954 | 1c2f3c5 |
|---|--:|--:|
| seconds for which the VM's cores waited for their host, in sum | 0.7, 137, 209 | 0.2, 0.3, 265 |
| passes of ageing | 0.76, 0.84, 0.71 | 0.12, 0.11, 0.09 |
| 4 KiB writes, thousands a second | 22.5, 15.6, 23.6 | 10.7, 9.5, 8.8 |
| 4 KiB reads | 93, 91, 101 | 35, 35, 32 |
| a lone write, ms | 0.57, 0.56, 0.55 | 1.28, 1.64, 1.34 |
| … for each CPU-second | 232, 245, 244 | 348, 305, 323 |
| 64 KiB writes, MB/s | 164, 172, 112 | 287, 268, 307 |
| 1 MiB writes, empty | 989, 991, 577 | 489, 419, 209 |
| … aged | 287, 347, 380 | 578, 542, 541 |
| 1 MiB reads, fresh | 2,180, 2,450, 1,930 | 1,670, 1,200, 1,210 |
| … aged | 1,270, 1,260, 1,180 | 1,370, 1,370, 1,470 |
| the main load, I/Os for each CPU-second | 1,140, 1,240, 1,170 | 1,380, 1,360, 1,370 |
| … p99.9 of reads, ms | 9.2, 6.4, 7.0 | 5.7, 6.3, 6.7 |
| … of writes | 20, 13, 15 | 8.6, 14, 9.2 |
| 4 KiB reads beside a staller: median/p99.9, ms | 0.57/1.9, 0.57/2.2, 2.5/14 | |
| … without it | 0.54/1.5, 0.59/14, 0.88/6.6 | |
| the longest takeover, ms | 41, 42, 147 | |
| the longest write beside a death, ms | 16, 25, 87 | |

## Two losses that are not explained

[Journal 1930](1930-what-shortens-the-tails.md)'s first series ran on a machine of the same kind, after 45 s of ageing, but not in turns with these runs. The figures are medians.

| | 11cc0c81 | with that series' three changes | 9c007954 |
|---|--:|--:|--:|
| disk bytes for a byte: 4 KiB writes | 11.8 | 13.1 | 15.0 |
| … 64 KiB writes | 9.6 | 10.1 | 11.5 |
| … the main load | 7.8 | 7.9 | 9.2 |
| 1 MiB writes over aged data, MB/s | 812 | 781 | 347 |

**The cleaner seems to copy more than it did.** These counts hardly vary between runs, and the main load's I/Os for each CPU-second fell with them, from 1,368 to 1,170.
The candidates are cleaning by address, the census's larger choice of victims (9b908305), the changes to the quotas, and the shorter ageing. None was timed by itself at this size.

**The large overwrites** followed a server's death and two new volumes, which neither the earlier series nor 1c2f3c5 had. That may be the whole cause, but it is not shown.
