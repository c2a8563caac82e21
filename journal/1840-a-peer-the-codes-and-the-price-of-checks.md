# A peer, the codes, and the price of checks

[PERFORMANCE](../docs/PERFORMANCE.md) has the results. This entry has the methods and the runs behind them. The whole table against 1c2f3c5 was prepared on the branch `measure-final`, and **never run.**

## Vitastor

Version 3.2.3 ran as six OSDs on files that were written beforehand, with CRC32C and 48 placement groups, under its own fio engine. Stonework 67987546 ran under fio's NBD engine, 84% full.
Each had four volumes of 1 GiB, a depth of 32 for small requests and of 4 for large ones, and 20 s of ageing, which is at most 0.6 passes. The machine's load was 7 to 207.

Vitastor has two ways to make a write durable: `O_SYNC` in the OSDs, or fio's `fsync=1`. Both were run, and each of its rows in PERFORMANCE is the better one. These are I/Os a second, and after the semicolon their median for each CPU-second, fio's included.

| | Stonework | 4+2, `O_SYNC` | 4+2, `fsync` | replicas, `O_SYNC` | replicas, `fsync` |
|---|--:|--:|--:|--:|--:|
| 1 MiB writes, empty | 513, 433, 354; 111 | 272, 549, 332; 152 | 445, 416, 331; 148 | 268, 179, 134; 125 | 323, 320, 228; 120 |
| 1 MiB reads | 1200, 1015, 1043; 263 | 1001, 1265, 891; 265 | 1242, 915, 692; 234 | 1204, 913, 1323; 346 | 967, 1688, 1006; 366 |
| 4 KiB writes | 15427, 14562, 7573; 3245 | 2360, 3002, 2284; 862 | 4868, 4956, 4855; 1439 | 6633, 6110, 7400; 2284 | 9996, 11624, 9546; 3324 |
| lone writes | 262, 552, 292; 349 | 217, 292, 217; 265 | 963, 426, 323; 323 | 349, 242, 893; 641 | 500, 1060, 635; 912 |
| 4 KiB reads | 33361, 32925, 26644; 6840 | 35311, 52725, 37140; 10191 | 54501, 30114, 26656; 8601 | 60193, 45468, 88053; 15482 | 50142, 56662, 42974; 16231 |
| lone reads | 1542, 729, 756; 921 | 1019, 1513, 1188; 1944 | 2183, 1651, 1330; 2115 | 1579, 1318, 3354; 2824 | 1666, 3189, 1989; 3847 |
| 1 MiB writes, aged | 276, 306, 272; 69 | 443, 433, 479; 154 | 549, 407, 393; 146 | 233, 236, 253; 111 | 327, 106, 311; 119 |

**With the disks in memory, three replicas win the small writes too.** With 1 GiB, two turns gave 9.6 and 20 thousand a second for 5aaf5997, 15 and 15 for 4+2, and 27 and 43 for replicas.
In a third turn fio failed while it filled Stonework's volumes, and its message was not kept. The disks were of only 343 MiB, so the [reserves on small disks](../docs/BUGS.md) are the likely cause.

## One server's intake

Six servers at 2 GB/s each would need more cores than one machine has. So four hosts seal 750 segments each beforehand, send their columns of 1 MiB to one server, and check every receipt.
That and the crash-only mode are on the branch `crash-only` (149f38d5), so that the product has no switch that turns checks off. The machine was quiet.

| | Stonework | crash-only |
|---|--:|--:|
| on the disk, MB/s | 919, 996, 1,067, 934 | 1,055, 1,041, 1,143, 876 |
| … CPU-seconds for a GB | 1.90, 1.74, 1.60, 1.80 | 1.05, 1.10, 1.00, 1.26 |
| on tmpfs, MB/s | 314, 443, 561, 626 | 360, 458, 538, 567 |
| … CPU-seconds for a GB | 4.75, 3.58, 2.90, 2.82 | 3.73, 2.91, 2.49, 2.40 |

The checks cost 0.7 CPU-seconds for a GB without AVX-512, which would be 1.4 cores at 2 GB/s.
**A wrong guess:** that tmpfs would lift the disk's limit. It was slower, probably because a VM pays for each page that it touches first. The branch can throw the writes away instead, which was not run.

## The codes

    stonework-lab bench --code CODE --fill FILL --duration 4 --age 2 --max-age-duration 35 --rate 5000 --binary PATH

Fills of 84, 78, 93 and 93 give 4+2, 8+2, 8+4 and 16+4 the same raw capacity. They aged by 0.74, 1.05, 0.54 and 0.62 passes, so the cleaner may not have been steady. All servers shared 16 cores, which counts against the wide codes.

## The interfaces beside 1c2f3c5

These are single runs of `lab/interfaces/measure` on a busy machine, and two more of the library, which was then far busier.

| | 5aaf5997 | 1c2f3c5 |
|---|--:|--:|
| import; export of 1 MiB, ms | 96; 67 | 60; 42 |
| import; export of 2 GiB, s | 2.3; 4.5 | 5.8; 7.9 |
| attaching and writing, ms | 63 | 81 |
| the library's 1 MiB writes a second | 233, 345, 320 | 249, 125, 150 |
| … reads | 894, 742, 805 | 895, 627, 669 |
| its 4 KiB writes at depth 128, thousands a second | 7.5, 11, 7.8 | 27, 6.4, 8.9 |
| … reads | 18, 24, 21 | 79, 33, 26 |
| the trace, I/Os a second | 4,853 | 4,196 |
| pgbench with 1; 16 clients | 620; 1,697 | 288; 1,779 |

**The library's deep small reads of one volume were slower than 1c2f3c5's in all three turns.** The cause was not looked for.
