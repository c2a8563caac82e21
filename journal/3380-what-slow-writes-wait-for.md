# What slow writes wait for

## The problem

[Under a provider's load](3160-a-providers-load.md) the writes' p99.9 was seconds, with three quarters of the cores idle. The gateway counted how often writes began to wait, but not for how long, and it did not count the pace at all.
It now has `gateway_write_wait_seconds_total`, and a probe timed the phases of each commit.

## The measurement

    stonework-lab bench --volumes 4 --data 1792M --fill 84 --duration 4 --rate 3100 --samples 10000 --age 1 --rows main,provider,one-volume

This is one run of 64ac31c0's first form, in the dev profile, with the disks in memory, on a machine that other work had loaded to twice its cores. So the times are long, and only their proportions count.
The figures are the busiest volume's. It has 1,792 parts of data in a quota of 2,088, and under the main load it writes as much as the busiest of 16 does at 5,000 a second.

| | main | provider | 4 KiB, flat out | 32 KiB, flat out |
|---|--:|--:|--:|--:|
| the guest's MB/s | 17 | 15 | 32 | 48 |
| copies for a block | 2.5 | 2.1 | 3.8 | 3.1 |
| the share of the time in which a write waited **for the log** | 0 | 0 | 0 | 0 |
| … for memory | 0 | 0 | 0 | 0 |
| … for the quota | 0.3% | 2.1% | 0.9% | 4.3% |
| … **for the pace** | 0.8% | 12.5% | 5.5% | 69% |
| one cleaning, ms | 98 | 104 | 67 | 51 |
| … waiting for its packs | 8 | 10 | 3 | 1 |
| … the census | 8 | 8 | 7 | 5 |
| … looking up the victims' blocks | 1 | 1 | 2 | 2 |
| … **copying** | 67 | 71 | 38 | 30 |
| … … in which the batches read; and stored, summed | 46; 38 | 56; 40 | 24; 40 | 21; 32 |
| … the index | 5 | 5 | 7 | 5 |
| … the votes | 4 | 3 | 3 | 3 |
| … the petition | 5 | 6 | 6 | 5 |

- **Writes wait for the pace, and hardly for anything else.** The log has 4 MB of data, and did not fill, since writes that queue skip it. So neither it nor the memory budget was changed.
- **A guest could write only about 3 MB during a cleaning before it was paced,** which at a peak of 120 MB/s is 25 ms of a cleaning of 100.
- **Only reading and storing overlap.** The copy is 60 to 70% of a cleaning. A batch of 4 MiB takes 10 to 20 ms to read and 13 to 17 to store, and a cleaning has two or three.
- **The 4 KiB writes waited for none of these.** Their queue of 64 fills a part, so 84% went straight into segments, on the link and the thread that carried the cleaner's Puts.

## The roofline

A cleaner whose victims are a share u live gains (1 − u) / u blocks for each copy. Copying cost about 11 ns of CPU a byte in all processes, and moves 2.6 bytes through the disks.

| quota over data | copies for a block of uniform writes | what the guest can have with 4 cores for copies; with a disk of 1.5 GB/s, MB/s |
|--:|--:|--:|
| 1.17 | 3.1 | 117; 155 |
| 1.21 | 2.6 | 140; 180 |
| 1.75 | 0.53 | 690; 500 |

So at the benchmark's fill **no cleaner gives one volume 260 MB/s within its own share of the spare space.** That takes a loan.

There is also a bound by latency. Room that a copy takes comes back only when its commit has landed, so a cleaner copies at most its free room in each such round trip. With 30 parts and 50 ms that is 157 MB/s, and it had 147.
Overlapping the phases does not shorten that trip. It pays once the room is large enough for the disks or the cores to be the limit.

## A wrong guess

**That the log would fill first.** It holds 25 ms of the busy volume's peak.
