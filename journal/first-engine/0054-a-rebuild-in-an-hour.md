# A full server's rebuild in an hour

**The problem.** A full server holds 5 TB of pieces, so an hour needs 1.4 GB/s. Twelve heirs at 32 MiB/s came to 3.5 hours.

| option | comes to | |
|---|---|---|
| no throttle, or one that rises while the heir is idle | 47 to 69 minutes at best | not built: an heir's one thread is the limit, and in a busy fleet it has clients too |
| 42 seats at 32 MiB/s | an hour | not built: 210 peers at 4+2, and 3.5 times the chance that two bad servers share a group |
| 24 seats at 64 MiB/s | an hour | chosen. Clusters of up to 32 servers keep 12 seats |

**What the clients feel.** `stonework-lab measure repair`, with six servers and 3,000 I/Os a second. Their p99 during the rebuild,
over that before and after, in each run. The bound is 2.

| throttle | one pull, and how many at a time | MB/s under load | reads | writes |
|---|---|--:|--:|--:|
| 32 MiB/s | 256 KiB, 4 | 31 | 1.12 | 1.18 |
| 64 | 256 KiB, 4 | 59, 58 | 1.70, 1.87 | 1.90, 1.81 |
| 64 | 64 KiB, 4 | 56 | 1.02 | 1.15 |
| 64, chosen | 64 KiB, 16 | 59, 59 | 1.23, 1.47 | 1.24, 1.66 |

So the length of a pull hurt more than the rate did. Four small ones at a time would need a round trip of under 1 ms, the peers'
disks included, which loopback has and a fleet may not. The tail is somewhat longer than it was, for half as long. Here every server
is the heir or its helper; among 600, a quarter are. 24 heirs at 59 MB/s take 59 minutes, with nothing to spare, after the
10 minutes of grace. A disk that is swapped in place is its own only heir, and takes a day: remove the dead server instead.

**The price of 24 seats.** A server has up to 116 peers and not 60, and any two servers share a group at 4+2 with a chance of 18%
and not 9%. For three at 8+4 it is 0.75% and not 0.36%. The share of the data in such groups is the same.

**What failed.** A new server used to take its donors' heaviest groups, which made up for being one seat of 12 short. With 24
seats and few volumes, groups differ more, and it ended at 1.24 of the mean. It now takes the most ordinary ones: 1% more servers
move 0.97% of the data, and leave the fill at 0.97 to 1.02.
