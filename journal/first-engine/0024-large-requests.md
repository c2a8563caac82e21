# Large requests, and one server's intake

**Problem.** 1 MiB requests must beat ceph-ec (661 MiB/s written, 1,646 read, by fio), and one server must take in 2 GB/s
of fragments on four cores. `stonework-lab intake` was written to measure that. It showed 539 MB/s on one core, which
was all that a server could use; the machine was busy, so that figure is low.

**The profile had no peak.** With 64 KiB blocks the check was 14% of the server's CPU. Reading the socket, opening the
records and zeroing their buffers were as much again, and the rest was copies, the allocator and tmpfs. The plan had
been to move only the check to other threads. That would have taken under a fifth off the loop, so it was not built.

**Chosen: lend the receiving half of a link.** A *porter* borrows a link's `Inlet` for up to four reads, opens the
records and checks the large Prepares. The frames stay in the inlet and reach the loop as they always did, so order,
charges and shares needed no new code. The porter adds only a `Checked`, which the member uses if it is of the very same
memory, digests and shape, and otherwise ignores. A link is lent only after a large Prepare and while other links have
input. Porters start at the first need. One link alone gains nothing: its porter and the loop would take turns.

| step (4 links × 16 writes of 1 MiB, 64 KiB blocks, tmpfs, server on 4 cores, 3 s) | MB/s | cores |
|---|---|---|
| porters | 2,045 | 2.9 |
| and slices (0021), which cost the loop a third copy of each fragment | 1,916 | 2.7 |
| the porter also cuts, into memory that the cache then keeps | 2,229 and 2,321 | 3.3 |
| the same, with 8 writes on each link | 1,856 | 2.8 |
| the same, with 4 KiB blocks | 620 | 2.2 |

With 4 KiB blocks the loop's work for each block is the limit, about 1.6 µs. It was cut in three places. The store
remembers the last page that it looked up. It keeps a run's loose pieces side by side: removing them one by one from a
large hash table had been 10% of the CPU. The member searches its pending versions once to store and once to commit.
These were measured only on a busy machine (272 to 317 MB/s for the last two), so their gain is not well known.

**Reads** were bound by the gateway thread that owns the NBD socket, at 90% of a core. It still carried some requests
itself, since each seemed to come alone while the replies to the others waited for the socket; and the host's default
congestion control, BBR, paced the loopback. Fixing the first changed nothing by itself (2,250 MiB/s); with Reno on
loopback NBD connections it was 2,311 and 2,456. Reno on the links to servers gave 2,503 and 2,602. It was left out,
since those links are real networks everywhere but in a benchmark.

**Results**, 1 MiB sequential at depth 16 on one connection, 4+2, 16 cores, one disk. Medians of three alternate runs of
3 s, with the range. The test suite was running on the other cores and the same disk.

| | MiB/s | crash-only | ratio | CPU ms for each MiB | crash-only | ratio |
|---|---|---|---|---|---|---|
| write, 64 KiB blocks | 915 (683–1,036) | 997 (863–1,036) | 0.92 | 5.5 | 4.4 | 0.80 |
| read, 64 KiB blocks | 2,024 (1,955–2,259) | 2,248 (2,116–2,266) | 0.90 | 2.1 | 1.9 | 0.92 |
| write, 4 KiB blocks | 903 (765–908) | 911 (890–941) | 0.99 | 8.9 | 7.4 | 0.82 |
| read, 4 KiB blocks | 2,116 (1,904–2,179) | 2,288 (2,027–2,310) | 0.92 | 2.8 | 2.3 | 0.81 |
| intake, MB/s | 2,005 (1,916–2,153) | 2,104 (1,975–2,293) | 0.95 | 3.3 cores | 2.9 cores | |

Intake's median latency was 8.2 ms against 7.8. The ratios of throughput flatter us, since the disk holds back both
builds' writes and the generator both builds' reads: the ratios of CPU are the price of distrust. Three later runs with
64 KiB blocks wrote 998, 674 and 1,086 MiB/s; the slow one had a pause of 0.3 s, whose cause was not found. They read
2,095 to 2,244, and fio, which checks nothing, read the same volumes at 4,229 to 4,941.

**Wrong guess.** The first figures were put down to the code alone. Much of it was other work on the same
cores: one build wrote 411 MiB/s beside it and 864 without.
