# The benchmark and the profile after the crew and the loans

[The crew](3401-a-crew-of-threads-runs-a-workers-errands.md), [the cleaner's pipeline](3381-the-cleaner-copies-while-it-commits.md), [the loans](3361-spare-space-is-lent-by-copies.md) and encryption were each timed alone. This is all of them against df0ac033.
The builds took turns on a machine that ran nothing else. The disks were 84% full, and aged only 0.5 to 0.6 passes. Rates are of windows of 3 s. Both were plain release builds, without a profile.

| | df0ac033 | 0eda88a1 |
|---|--:|--:|
| the main load beside a staller: p99.9 of reads, ms | 23; 146; 19 | 19; 46; 16 |
| … of writes | 110; 242; 74 | 708; 233; 210 |
| … I/Os a CPU-second | 1,415; 1,307; 1,397 | 1,302; 1,267; 1,346 |
| the provider's load: p99.9 of reads | 1,909; 1,345; 1,442 | 281; 299; 131 |
| … of writes | 2,594; 1,838; 2,003 | 944; 797; 746 |
| … I/Os a CPU-second | 969; 986; 942 | 893; 942; 886 |
| a quiet volume's p99 of reads | 51; 34; 54 | 48; 39; 46 |
| … of writes | 209; 64; 150 | 37; 60; 42 |
| 4 KiB writes, thousands a second | 14; 14; 16 | 14; 29; 12 |
| 4 KiB reads | 82; 79; 89 | 70; 69; 76 |
| … thousands a CPU-second | 10.8; 10.5; 11.9 | 7.6; 7.6; 8.1 |
| 64 KiB writes, MB/s | 202; 188; 66 | 82; 203; 77 |
| one volume: 4 KiB writes, thousands a second | 8; 11; 10 | 10; 17; 9 |
| … 32 KiB writes, MB/s | 53; 64; 64 | 66; 187; 77 |
| … 4 KiB reads, thousands a second | 36; 43; 40 | 46; 57; 46 |
| fresh 1 MiB reads, MB/s | 2,511; 2,189; 2,403 | 2,526; 2,580; 2,726 |
| a lone write, ms | 0.55; 0.59; 0.54 | 0.59; 0.60; 0.55 |

**No target was met, and two rows got worse:** the small reads of 16 volumes, and the tail of the main load's writes. Our mistake was to time the changes together only after the last had merged.

The rates of writing swing threefold between runs of one build. We suspect that machine's disk. On another idle machine, one run of 0eda88a1 had 7.3 and 21 ms under the main load, and no write waited for room. The provider's load had 87 and 311 ms there, and its writes waited for space and for the log.

## The profile

This is 0eda88a1 with frame pointers, under the main load, with 4 GiB on 12 cores of a machine whose other cores were busy.

| threads | µs an I/O |
|---|--:|
| the servers' loops and workers, and the manager | 434 |
| the gateway's workers | 160 |
| keepers | 110 |
| couriers | 30 |
| sealers | 23 |
| heartbeats | 15 |
| all | 816 |

An I/O took 19 context switches, 32 system calls and 1.1 page faults. System calls were 58% of a server's loop. Waking other threads was the only single function with more than 4%.
Under 4 KiB reads the servers took 44% of the CPU, the workers 26% and the couriers 19%.
