# One server takes 2 GB a second

## The question

[3422](3422-a-server-takes-bulk-data-on-its-workers.md) ended at 1.67 GB/s, and its last two changes had not run on quiet cores. Since then [a Put waits for one sync](3580-a-put-waits-for-one-sync.md). Does P17 hold?

## The figures

[`intake`](../docs/LAB.md#one-servers-intake), built without LTO, stored 2 GiB from four hosts on tmpfs with huge pages. The server and the hosts shared 12 quiet cores of an EPYC VM, whose other cores were busy.
The product and the crash-only mutant took three turns. The CPU time includes tmpfs's copy.

| | GB/s | … crash-only | CPU-seconds a GB | … crash-only |
|---|--:|--:|--:|--:|
| **offered 2 GB/s** | **2.00; 2.00; 2.00** | 2.00; 2.00; 2.00 | 1.15; 1.16; 0.94 | 0.60; 0.63; 0.62 |
| flat out, with the default of 4 threads | 3.72; 3.55; 3.77 | 4.85; 5.17; 5.15 | 1.19; 1.23; 1.20 | 0.65; 0.63; 0.63 |
| … with 6 | 4.45; 4.37; 4.75 | 4.25; 5.11; 4.45 | 1.22; 1.26; 1.13 | 0.74; 0.65; 0.68 |
| … with 8 | 4.26; 4.26; 3.44 | 4.21; 4.44; 4.51 | 1.17; 1.16; 1.53 | 0.67; 0.70; 0.71 |
| … with 4, in segments of 256 KiB and not 4 MiB | 1.72; 1.73; 1.62 | 1.66; 1.70; 1.54 | 1.77; 1.83; 1.76 | 1.15; 1.13; 1.19 |

At 2 GB/s a quiet host's requests waited 0.11 to 0.16 ms in the median, and under 0.9 ms at p99.

**As a rate, P17 holds at 2 GB/s,** and up to about 3.6. Beyond that the three workers are full, and six threads bring the product level with crash-only again. The default stays, since few disks take that much.

**As CPU time it does not, and cannot.** The checks take about 0.55 CPU-seconds a GB, which is what hashing and fingerprinting a column costs by itself. That is 1.9 times crash-only, or one more core at 2 GB/s.

Segments of one part are bound by the loop, at 37 µs for each Put, with or without the checks. Its profile is flat: wake-ups 16%, the leaves' checksums 11%, and nothing else over 4%.

We did not time the changes since 3422 apart, and the cores differ, so the rise from 1.67 GB/s is nobody's gain in particular.
