# 0091. The targets, measured

**The problem.** The published figures were single runs of several different commits, and half of the page described a store that no longer exists. We measured
the targets for the store and for writes again, and tuned nothing. [PERFORMANCE](../docs/PERFORMANCE.md) has the method and the verdicts. This entry has every run, in the order of the rounds.

**The choice.** There was about an hour of a quiet machine, and the targets as written need several. The lived-in comparison with Ceph and the main load at 1,000 and 25,000 a second got
runs of 30 s. The rest got shorter runs, which can show a miss but cannot prove a tail. The tables that `cargo xtask bench` draws moved to `results/PERFORMANCE.md`,
because the command redraws all of them from saved records, and those are of the earlier store.

## Lived-in, at `e74488a`

The rounds ran `stonework-lab bench --rate 5000` without the row `overwrite`, and then `--subject ceph-rep --max-age-duration 20`. The run at 30% full came last, with 15 s for each figure. No write failed.

| | 85% full | Ceph, three replicas | 30% full |
|---|--:|--:|--:|
| seconds that the VM's cores waited for the host | 141; 116; 3 | 3; 4; 137 | 3 |
| ageing: passes | 1; 1; 1 | 0.19; 0.25; 0.19 | 1 |
| ageing: MB/s | 84; 95; 96 | 83; 103; 81 | 86 |
| 4 KiB writes a second | 7,812; 6,734; 9,728 | 5,859; 6,444; 4,512 | 6,918 |
| for each CPU-second | 2,827; 2,590; 3,176 | 423; 473; 371 | 2,644 |
| 4 KiB reads a second | 27,447; 21,959; 29,046 | 28,845; 33,645; 32,120 | 25,330 |
| for each CPU-second | 4,990; 4,685; 5,541 | 2,026; 2,372; 2,257 | 4,926 |
| disk reads for a cold fragment | 1.027; 1.031; 1.024 | | 1.052 |
| 64 KiB writes, MB/s | 245; 288; 301 | 139; 127; 149 | 242 |
| 1 MiB writes, MB/s | 478; 416; 425 | 224; 194; 251 | 486 |
| 1 MiB reads, fresh, MB/s | 949; 1,201; 1,431 | | |
| 1 MiB reads, aged, MB/s | 1,147; 1,245; 1,497 | 1,064; 1,149; 1,244 | 1,255 |
| the files' peak over the data | 1.731 in each | | 1.77 |
| a start after a kill, s | 0.08; 0.07; 0.07 | | |
| the main load at 5,000, one server stuttering: I/Os per CPU-second | 1,609; 1,673; 1,542 | | |
| read p99.9, ms | 9.07; 178; 9.45 | | |
| write p99.9, ms | 17.9; 228; 21.3 | | |

The host disturbed one side of every round, and so the ratios scatter. The undisturbed runs alone give 1.5 to 1.7 for small writes, 0.86 to 1.01 for small reads, 1.9 to 2.2 for large writes and 1.3 to 1.4 for aged reads.
We publish all runs and not that selection.

One more lived-in cluster ran before Ceph's third run, and its cores waited 118 s for the host. With one server stuttering, 30 s at 6,000 a second gave 1,575 I/Os per CPU-second and a p99.9 of 2.2 s for both reads and writes.
Ten seconds at 2,000 a second gave 1,427, with 7.7 ms for reads and 7.3 ms for writes. So no rate that we tried kept the bounds.

| reads for 4 s: p99.9 / median, ms | no fault | silent | stuttering | stopped |
|---|--:|--:|--:|--:|
| 4 KiB at 16,000 a second | 4.38/0.769 | 5.93/0.708 | 2.60/0.693 | 2.38/0.660 |
| 64 KiB at 8,300 | 2.96/0.971 | 3.24/0.973 | 27.1/4.39 | 32.6/5.58 |
| 1 MiB at 480 | 47.1/10.3 | 98/15.7 | 33/8.59 | 19.4/6.84 |

**There was no time for** 95% full, ten minutes of overwriting, a cache of 1/1,000, the cost of anti-entropy, 8+4, 64 KiB blocks, Ceph's erasure pool, 30 million fragments, a disk for each server, or a processor with AVX-512.
The cached runs below were made before `9383b55` raised the write-back's depth, and were not repeated after it.

## Cached, at `006ca91`

All builds had fat link-time optimisation, and the present `nbd-load` drove all of them. The main load ran on 2 GiB that had been overwritten once. The baseline had 512 MiB, written once, and no faulty server.

| the main load, one server stuttering | seconds | I/Os per CPU-second | read p99.9, ms | write median, ms | write p99.9, ms |
|---|--:|--:|--:|--:|--:|
| 1,000 a second | 30 | 1,162; 1,250; 1,396 | 4.95; 7.66; 4.84 | 2.25; 2.13; 1.88 | 7.5; 7.29; 7.32 |
| 6,000 | 10 | 1,859; 2,017; 2,044 | 6.51; 5.57; 6.0 | 2.36; 2.09; 2.14 | 9.08; 7.99; 8.78 |
| 12,000 | 10 | 2,167; 2,347; 2,306 | 13.5; 8.83; 8.65 | 3.05; 2.53; 2.63 | 18.1; 11.5; 12.5 |
| 18,000 | 10 | 2,518; 2,692; 2,525 | 37.3; 20.5; 69.8 | 3.78; 3.14; 4.07 | 43; 23.3; 73.7 |
| 25,000 offered: 17,842; 18,029; 16,595 served | 30 | 2,588; 2,659; 2,553 | 3,685; 3,515; 3,855 | 4.51; 4.4; 4.16 | 3,687; 3,519; 3,859 |
| 6,000, quick writes off | 10 | 1,739; 1,699; 1,683 | 6.39; 6.69; 6.38 | 2.64; 2.76; 2.91 | 8.21; 9.84; 11.4 |
| 6,000, the server silent | 6 | 1,708; 1,816; 1,930 | 6.15; 4.94; 6.44 | 2.56; 2.97; 2.67 | 9.44; 10.7; 9.54 |
| 6,000, silent, quick writes off | 6 | 1,986; 1,990; 1,834 | 38.5; 4.93; 5.73 | 2.61; 2.51; 3.0 | 125; 8.83; 9.83 |
| `8d42090`, 1,000 | 30 | 1,289; 1,141; 1,267 | 4.68; 7.57; 7.46 | 2.65; 2.93; 2.67 | 6.85; 8.38; 8.46 |
| `8d42090`, 6,000 | 10 | 1,860; 1,808; 1,871 | 5.96; 9.03; 6.04 | 3.01; 3.21; 2.86 | 8.21; 10.2; 8.86 |
| `8d42090`, 25,000, all served | 10 | 3,320; 3,188; 3,411 | 30.3; 37.5; 21.5 | 5.95; 6.66; 5.65 | 51.2; 70.1; 40.1 |
| `5920eeb`, 1,000 | 6 | 386; 371; 367 | 25.5; 39.6; 152 | 5.39; 6.03; 5.64 | 67.4; 309; 284 |
| `5920eeb`, 6,000 | 6 | 592; 608; 644 | 366; 305; 358 | 77.7; 102; 60.9 | 1,122; 1,029; 1,013 |

The load generator's own lateness, which counts as latency, was 0.9 to 2.6 ms at p99.9 in this build's runs up to 18,000 a second. At 25,000 the median stayed at 4 ms while the tail was seconds, so
only some volumes fell behind, presumably the busiest. We did not find out why.

| one request at a time, median, ms | 4 KiB write | 512 B append |
|---|--:|--:|
| no fault | 0.754; 0.923; 0.752 | 0.680; 0.777; 0.781 |
| nbdkit with FUA | 0.346; 0.414; 0.386 | |
| one server stuttering | 0.849; 0.958; 1.02 | 0.974; 1.13; 1.10 |
| the same, quick writes off | 1.36; 1.37; 1.64 | |
| the same, `8d42090` | 1.23; 1.45; 1.29 | 1.44; 1.47; 1.44 |

| `bench --subject cached --age 0 --duration 4` | this build | `8d42090` |
|---|--:|--:|
| 4 KiB writes a second | 32,131; 32,940; 33,814 | 30,542; 30,276; 34,404 |
| for each CPU-second | 5,353; 5,512; 5,729 | 7,473; 7,040; 8,295 |
| 4 KiB reads a second | 185,525; 175,220; 184,694 | 209,598; 185,918; 222,427 |
| 1 MiB writes, MB/s | 621; 561; 580 | 1,070; 997; 1,078 |
| 1 MiB reads, MB/s | 2,341; 2,541; 2,748 | 2,284; 1,901; 2,315 |

The second pair of each round below was built with AVX-512 switched off. The processor turned out to have none, so those pairs count as three more runs.

| one volume, 128 in flight: thousands a second (and for each CPU-second) | this build | crash-only |
|---|---|---|
| 4 KiB writes | 45.0 (8.0); 47.9 (8.5); 40.2 (7.4); 45.6 (8.2); 46.7 (8.4); 40.4 (7.4) | 57.8 (11.3); 59.2 (11.5); 53.9 (10.5); 55.9 (11.2); 52.1 (10.3); 49.7 (10.0) |
| 4 KiB reads | 183 (23.1); 185 (23.2); 174 (21.9); 195 (24.8); 179 (22.6); 163 (20.9) | 189 (23.4); 206 (25.5); 195 (23.7); 200 (24.6); 191 (23.6); 177 (22.0) |
| 64 KiB writes | 14.9 (1.77); 13.2 (1.62); 15.1 (1.72); 15.2 (1.80); 13.5 (1.68); 13.4 (1.70) | 14.9 (2.01); 13.1 (1.94); 14.6 (2.06); 16.1 (2.21); 13.4 (2.06); 14.6 (2.12) |
| 64 KiB reads | 37.2 (5.10); 35.6 (4.91); 37.3 (5.18); 36.1 (5.07); 32.0 (4.61); 34.6 (4.83) | 38.1 (5.28); 36.6 (5.08); 39.6 (5.43); 39.2 (5.32); 35.5 (4.91); 40.2 (5.47) |
| intake, MB/s (and cores) | 1,661 (4.6); 1,801 (4.5); 1,969 (4.4) | 1,784 (3.8); 1,707 (3.8); 1,775 (3.9) |

| reads: p99.9 / median, ms | no fault | silent | stuttering | stopped |
|---|---|---|---|---|
| 4 KiB at 87,000; 65,000; 83,000 a second | 1.17/0.564; 1.96/0.580; 1.20/0.488 | 1.04/0.445; 2.23/0.494; 0.95/0.487 | 1.72/0.551; 1.59/0.531; 1.51/0.556 | 2.85/0.562; 1.82/0.469; 0.994/0.438 |
| 64 KiB at 13,200; 12,500; 14,300 | 2.94/0.777; 3.14/0.717; 2.62/0.756 | 2.55/0.622; 2.01/0.632; 2.15/0.646 | 2.60/0.754; 2.39/0.764; 2.52/0.747 | 1.95/0.620; 1.85/0.590; 2.17/0.592 |
| 1 MiB at 1,160; 1,140; 1,290 | 15.1/3.54; 12.0/3.77; 24.4/3.54 | 9.33/3.15; 10.1/3.57; 9.06/3.34 | 9.82/3.45; 11.0/3.73; 11.6/3.87 | 8.92/3.32; 10.1/3.53; 10.9/3.51 |

## Ten minutes of overwriting

At `c81dc0f`, on 8-core VMs, with one run each and no ageing beforehand. No write failed, and every byte read back was right.

| full | MB/s | the longest wait, ms | the files' peak over the data |
|---|--:|--:|--:|
| 85% | 86 | 1,852 | 1.73 |
| 95% | 78 | 610 | 1.72 |
