# The figures of 0.3.0, and a floor beside them

**The problem.** [3703](3703-the-benchmark-after-the-pace-and-the-one-sync.md) had no floor, no large volumes, no real trace, and P16 only of release 0.2. Nor could it tell our tails from its machine's.
Both comparisons here ran on a VM of 32 cores that ran nothing else, with all on 16 of them. Each turn had a new seed, which both builds shared. No answer was wrong, and no write failed.

## eda35734, df0ac033 and nbdkit

nbdkit ran right after df0ac033 in each turn, without a staller. The host withheld 15, 132 and 1 CPU-seconds in those turns, and 56, 22 and 5 in eda35734's.

| | df0ac033 | eda35734 | nbdkit with FUA |
|---|--:|--:|--:|
| the main load: p99.9 of reads, ms | | 105; 152; 13 | 1.8; 144; 1.9 |
| … of writes | | 595; 203; 42 | 3.4; 163; 3.3 |
| … I/Os for each CPU-second | | 1,170; 1,263; 1,266 | 7,779; 6,889; 7,665 |
| a provider's load: p99.9 of reads | | 90; 23; 21 | 12; 182; 2.5 |
| … of writes | | 147; 248; 277 | 14; 185; 3.9 |
| … I/Os for each CPU-second | | 783; 803; 882 | 6,329; 6,351; 7,948 |
| the trace, I/Os for each CPU-second | 1,369; 1,301; 1,404 | 973; 1,122; 1,197 | 7,002; 3,942; 8,530 |
| … the p99.9 of the slower kind, ms | 41; 36; 41 | 15; 13; 12 | 15; 26; 3.3 |
| 4 KiB reads, calm: median/p99.9, ms | 0.59/1.8; 0.64/1.8; 0.60/1.7 | 0.80/3.4; 0.67/1.8; 0.67/1.9 | |
| … beside the staller | 0.55/1.9; 0.68/2.6; 0.60/2.3 | 0.75/4.2; 0.74/2.6; 0.69/2.5 | |
| … nbdkit from memory, in that turn | 0.16/3.8; 0.24/13; 0.12/0.45 | 0.14/0.52; 0.11/0.44; 0.15/0.57 | |
| the main load's reads (13,000), calm | 2.3/30; 2.6/16; 1.5/11 | 1.8/24; 1.3/6.3; 1.4/8.3 | |
| … beside the staller | 1.6/8.7; 1.9/27; 1.6/9.5 | 1.4/8.5; 1.4/8.5; 1.4/7.7 | |
| a lone write, ms | | | 0.34; 0.44; 0.29 |
| 4 KiB writes, thousands a second | | | 18; 17; 20 |
| two volumes of 8 GiB: passes of ageing in 20 s | 0.21; 0.19; 0.21 | 0.22; 0.28; 0.28 | |
| … 4 KiB writes for each CPU-second | 7,482; 6,613; 6,297 | 2,417; 3,551; 2,221 | |
| … 64 KiB writes, MB/s | 112; 115; 156 | 281; 94; 75 | |
| … one of them: 4 KiB writes, thousands a second | 4.2; 16; 15 | 15; 6.1; 5.9 | |
| … 32 KiB writes, MB/s | 106; 80; 89 | 60; 70; 136 | |
| … 4 KiB reads, thousands a second | 30; 26; 30 | 45; 43; 42 | |

**Even nbdkit misses our bounds in one turn of three under the main load, and in two under a provider's.** That does not excuse us: our best p99.9 is at least seven times nbdkit's best.

The large volumes' small writes are a third of df0ac033's. We did not profile that. A window of 3 s writes far less than the spare space, so it may lie in a cleaning or between two, and one volume shows both rates with both builds.
The ageing, which lasts 20 s, is faster with the new build. A run at a steady state would decide it, and was not made.

## d914eb1f and df0ac033

[PERFORMANCE](../docs/PERFORMANCE.md) has all six runs. The host withheld at most 1.2 CPU-seconds in each. These are the I/Os for each CPU-second that it leaves out.

| | df0ac033 | d914eb1f |
|---|--:|--:|
| 16 volumes: 4 KiB writes | 4,683; 4,382; 4,361 | 3,987; 3,541; 3,806 |
| … 64 KiB writes | 334; 338; 343 | 374; 332; 384 |
| … 4 KiB reads | 12,270; 11,211; 12,216 | 11,061; 9,760; 10,760 |
| … 1 MiB reads, fresh | 319; 312; 296 | 189; 189; 202 |
| … 1 MiB reads, aged | 227; 213; 228 | 155; 132; 155 |
| one volume: 4 KiB writes | 3,912; 3,714; 4,534 | 4,270; 6,213; 5,157 |
| … 32 KiB writes | 780; 673; 759 | 744; 1,143; 1,300 |
| … 4 KiB reads | 15,556; 13,556; 14,093 | 7,035; 8,761; 8,405 |

**3703's ratios for 16 volumes' writes did not repeat.** They were 1.75 and 3.4, and are 0.79 and 1.2 now. Both builds have a fast and a slow rate, as 3701 showed, so three windows of 3 s say little. The ageing's 35 s are the steadier figure.

Fresh streams fell from 1.04 of df0ac033 to 0.89. [The lane for streams](3820-a-quiet-volume-passes-the-streams.md) came in between, and is the suspect; it is also what the quiet volume gains by.
