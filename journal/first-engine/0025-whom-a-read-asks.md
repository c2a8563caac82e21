# Whom a read asks

**Problem.** A read needs m answers. Asking m+f moves a quarter more bytes at 4+2, but no single member can delay it.
Asking m is leaner until one of them stalls. The read's p99.9 must stay within three times its median from the moment
that a stall begins.

**Options**, all three in commit 1e8d3b7:

- **Spare.** Ask m+f, and go on with the first m. If all m+f are in by then, parity is checked in place of hashes.
- **Awaited spare.** The same, but wait half as long again for the last f, to save the hashing more often.
- **Hedge.** Ask m. When m-f have answered, give the others half as long again, and then ask the rest.

4+2, 4 KiB blocks, cached, over NBD, 1.5 s a run. For the stalls, each of the six servers in turn is stopped by SIGSTOP
for 100 ms while two requests are kept in flight. For `stutter`, the worst of three servers is given.

| | spare | awaited spare | hedge |
|---|---|---|---|
| 4 KiB, 4 × 32: I/Os a second | 225,000 | 205,000 | 213,000 |
| CPU for each, µs | 33 | 35 | 35 |
| 4 KiB, SIGSTOP: p50 and p99.9, µs | **196, 401** | 229, 1,466 | 249, 1,562 |
| 4 KiB, `stutter`: p99.9 over p50 | 2.6 | 3.7 | 3.9 |
| 1 MiB, depth 16: MiB/s, three runs | 2,067–2,200 | 2,068–2,277 | 2,006–2,156 |
| CPU for each, ms | 2.7–3.1 | 2.6–2.7 | 2.7–2.8 |
| the same with 64 KiB blocks, one run: MiB/s and ms | 2,298, 1.9 | 2,340, 1.9 | 1,930, 2.0 |
| 1 MiB, SIGSTOP: p50 and p99.9, µs | **1,739, 3,836** | 1,725, 11,764 | 2,032, 10,748 |

**Chosen: the spare, at every size.** The others need a timer, and `epoll` sleeps in whole milliseconds, which is five
times a small read. For large reads they save up to a tenth of the CPU, and nothing that shows in throughput. The tails
of large reads rest on about 1,400 samples, so on the worst two: an earlier run that stopped one server gave 6,951,
6,971 and 12,706 µs, where the spare too misses the bound. The spare was never the worst, and it has the least code.

**Wrong guess.** We expected the hedge to win clearly for large reads, by moving a fifth fewer bytes. But with only m
fragments it must hash them all, and that costs about what fetching one more does.

**Not measured.** Reads from the disk, and a network slower than loopback. In both the hedge's saving is worth more, so
a fleet that is short of either should measure again.
