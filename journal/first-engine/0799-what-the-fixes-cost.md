# 0799. What the fixes cost in speed

Six servers at 4+2 on an otherwise idle AMD EPYC VM with 32 cores. Two builds took turns, three runs each. A figure is the median, with the range in brackets. Each table is a series of its own, on a VM of its own, so
figures compare only within a row.

The cached rows are runs of 6 s of `stonework-lab nbd-load --volume-size 64M --passes 1` on a dev cluster: `--rate 6000` for the main load, and otherwise 16 volumes with 8 requests in flight each, or 2 for 1 MiB.

**The first fixes,** up to `0551526`. The cost is about that of [removing quick writes](0101-a-quick-write-was-destroyed.md#what-it-costs) alone.

| cached | `70b0f0b` | `0551526` |
|---|--:|--:|
| a lone 4 KiB write, median, ms | 0.74 (0.72 to 0.77) | 1.21 (1.19 to 1.22) |
| the main load: write median, ms | 2.12 (1.93 to 2.16) | 2.86 (2.83 to 3.03) |
| the main load: I/Os per CPU-second | 1,792 (1,770 to 1,971) | 1,566 (1,527 to 1,582) |
| 4 KiB writes a second | 38,800 (36,700 to 42,100) | 33,900 (32,400 to 35,200) |
| 4 KiB reads a second | 170,000 (166,000 to 187,000) | 171,000 (159,000 to 184,000) |
| 1 MiB writes, MB/s | 555 (550 to 590) | 551 (508 to 586) |

**The next fixes,** up to `1f3e6f9`. Scattered writes lose a fifth to a quarter of their rate, and their tail grows. The likely cause is [the double-write file](0127-a-garbled-sector.md), which was not timed by itself.
The rows marked *full* are from `stonework-lab bench --data 2G --duration 10 --max-age-duration 20`: disks that are 85% full, with a cache of 1/64.

| | `0551526` | `1f3e6f9` |
|---|--:|--:|
| a lone 4 KiB write, median, ms | 1.27 (1.17 to 1.41) | 1.21 (1.13 to 1.29) |
| the main load: write median, ms | 2.56 (2.56 to 3.07) | 2.61 (2.55 to 2.91) |
| the main load: write p99.9, ms | 8.8 (8.7 to 9.7) | 10.7 (10.1 to 16.1) |
| the main load: I/Os per CPU-second | 1,619 (1,484 to 1,669) | 1,641 (1,519 to 1,680) |
| 4 KiB writes a second | 35,700 (29,300 to 35,800) | 28,000 (24,600 to 29,200) |
| their p99, ms | 6.1 (6.0 to 7.3) | 11.6 (11.1 to 13.9) |
| 4 KiB reads a second | 177,000 (157,000 to 184,000) | 180,000 (164,000 to 208,000) |
| 1 MiB writes, MB/s | 534 (473 to 574) | 554 (478 to 625) |
| full: 4 KiB writes a second | 9,650 (9,150 to 10,200) | 7,260 (7,090 to 8,990) |
| full: 64 KiB writes, MB/s | 293 (245 to 304) | 237 (228 to 279) |
| full: 1 MiB writes, MB/s | 532 (464 to 544) | 475 (433 to 528) |

**The last fixes,** from `a51b7dc` to `e007cca`. On full disks, scattered writes lose about another tenth. The likely cause is [the stamps](1061-an-old-file-of-cells.md), which were not timed by themselves. In the cached rows the
ranges overlap.

| | `a51b7dc` | `e007cca` |
|---|--:|--:|
| a lone 4 KiB write, median, ms | 1.15 (1.07 to 1.18) | 1.13 (1.08 to 1.14) |
| the main load: write median, ms | 2.55 (2.36 to 2.57) | 2.52 (2.49 to 2.56) |
| the main load: write p99.9, ms | 11.3 (9.5 to 11.7) | 10.2 (9.4 to 10.8) |
| the main load: I/Os per CPU-second | 1,633 (1,592 to 1,735) | 1,633 (1,625 to 1,651) |
| 4 KiB writes a second | 30,700 (29,600 to 30,800) | 29,600 (27,300 to 30,000) |
| their p99, ms | 9.9 (9.1 to 10.2) | 9.9 (9.5 to 10.4) |
| 4 KiB reads a second | 191,000 (183,000 to 200,000) | 177,000 (175,000 to 196,000) |
| 1 MiB writes, MB/s | 610 (593 to 658) | 591 (549 to 623) |
| full: 4 KiB writes a second | 10,020 (9,760 to 10,060) | 8,990 (8,600 to 9,810) |
| full: 64 KiB writes, MB/s | 305 (297 to 315) | 279 (260 to 300) |
| full: 1 MiB writes, MB/s | 578 (550 to 600) | 546 (537 to 582) |

**The store's counters,** from `30069d8` to `9d492ec`. Scattered writes on full disks lose about 6%, and the other ranges overlap. These runs overwrite the data only once, so they hardly show the moves of
[hot blocks](1160-a-counter-came-round.md#the-cost).

| | `30069d8` | `9d492ec` |
|---|--:|--:|
| full: 4 KiB writes a second | 8,930 (8,630 to 9,010) | 8,410 (8,390 to 8,790) |
| full: 4 KiB reads a second | 31,800 (31,400 to 33,500) | 31,400 (29,100 to 36,500) |
| full: 64 KiB writes, MB/s | 255 (241 to 263) | 259 (250 to 301) |
| full: 1 MiB writes, MB/s | 487 (485 to 493) | 477 (454 to 535) |

**The surveys and the moves after a start,** from `b8cb7f9` to `830a6b6`. All ranges overlap. These runs restart no server and time no close, so they show only that steady work costs the same. [The moves](1230-every-cell-moves-after-a-start.md#the-cost)
and [the surveys](1272-a-close-waits-for-a-member-that-is-behind.md) have rougher figures of their own.

| | `b8cb7f9` | `830a6b6` |
|---|--:|--:|
| full: 4 KiB writes a second | 8,140 (7,710 to 9,160) | 7,980 (7,460 to 9,400) |
| full: 4 KiB reads a second | 30,700 (28,200 to 32,000) | 32,200 (31,500 to 33,300) |
| full: 64 KiB writes, MB/s | 266 (243 to 278) | 292 (260 to 307) |
| full: 1 MiB writes, MB/s | 510 (491 to 530) | 495 (485 to 539) |

**The fifth commit of a write** ([N1376](1376-a-false-commit.md)), from `85aad16` to `f0e42d0`. The medians of the writes fall by about a tenth, and that of the reads, which the fix does not touch, by 5%. All ranges overlap, so these runs do not settle the cost.
A lone write was not timed.

| | `85aad16` | `f0e42d0` |
|---|--:|--:|
| full: 4 KiB writes a second | 9,030 (7,360 to 9,510) | 7,980 (7,650 to 9,140) |
| full: 4 KiB reads a second | 32,200 (24,100 to 34,200) | 30,600 (29,700 to 32,000) |
| full: 64 KiB writes, MB/s | 277 (212 to 292) | 244 (235 to 252) |
| full: 1 MiB writes, MB/s | 499 (401 to 516) | 459 (404 to 479) |

Nothing else was timed under faults, and neither were the manager's commits or the admin's commands.
