# The baseline

The first version that passes fio's verification from end to end is **`5920eeb`**: the whole protocol, on fjall, with no
tuning. Later versions are measured against it.

fio's nbd engine on `dev up` (4+2, 4 KiB blocks, 8 servers, a 1 GiB volume), everything on 16 cores of an otherwise idle
32-core AMD EPYC VM with one virtual disk. Three runs, in turn with `ce4aa05`, which differs mainly in having the log
store. Each cell is the median and then the range.

| load | IOPS | p50, ms | I/Os per CPU-second | IOPS of `ce4aa05` |
|---|---|---|---|---|
| 4 KiB random write, depth 1 | 500 (470–592) | 1.93 | 266 (248–311) | 538 (502–569) |
| 4 KiB random write, 4 × 32 | 10,778 (10,724–10,958) | 8.85 | 983 (975–990) | 35,471 (35,184–36,308) |
| 4 KiB random read, depth 1 | 2,287 (2,210–2,559) | 0.39 | 1,212 (1,160–1,424) | 3,062 (2,954–3,181) |
| 4 KiB random read, 4 × 32 | 50,515 (47,590–58,459) | 2.38 | 5,080 (4,817–5,760) | 130,715 (129,839–133,977) |
| 1 MiB write, depth 16 | 157 (143–165) | 73.9 | 21 (16–21) | 590 (582–601) |
| 1 MiB read, depth 16 | 406 (371–459) | 39.1 | 72 (69–82) | 1,829 (1,801–1,917) |

The baseline's p99.9 for 4 KiB writes at 4 × 32 was 154 to 173 ms, against 11 ms with the log store. CPU is that of the
gateway and the servers.

**Since then.** `1ec4030`, after the first round of work on speed, in turn with the baseline on the same kind of machine
(another time, when the baseline was a little quicker). Medians of three, with the worst in brackets.

| load | baseline IOPS | `1ec4030` | ratio | I/Os per CPU-second, ratio |
|---|---|---|---|---|
| 4 KiB random write, depth 1 | 585 (579) | 595 (589) | 1.0 | 1.5 |
| 4 KiB random write, 4 × 32 | 12,184 (11,841) | 37,908 (37,855) | 3.1 | 4.0 |
| 4 KiB random read, depth 1 | 2,840 (2,669) | 4,954 (4,519) | 1.7 | 1.7 |
| 4 KiB random read, 4 × 32 | 59,932 (54,308) | 141,862 (125,005) | 2.4 | 2.7 |
| 1 MiB write, depth 16 | 166 (153) | 827 (789) | 5.0 | 3.7 |
| 1 MiB read, depth 16 | 392 (381) | 2,469 (2,440) | 6.3 | 3.1 |
