# What a request costs on its host, and five ideas that gained nothing

## The counts

Callgrind counted one volume's 4 KiB reads at a depth of 8, in a release build of 0eda88a1. The times are from `perf` on an EPYC VM.

| for each read | |
|---|--:|
| instructions, with AVX2 | 104,000, of which about 55,000 hash and decrypt |
| allocations | 21 |
| calls of `memcpy` | 127, of which a dozen moved the read's own futures, of several KB |
| polls of tasks | 5.2 |
| readings of the clock | 4.4 |
| TLS records; bytes zeroed | 1.4 each way at most; about 10 KB |
| hand-overs between threads | none |
| the bytes' own work: TLS, the check and XTS | 5 µs |
| a worker that is never idle, at a depth of 64 | 24 µs, of which 8 are the kernel's |
| a worker with four volumes at a depth of 8 | 43 µs |

| for each I/O of the main load, at 5,000 a second | µs |
|---|--:|
| sending to servers: 2.5 messages, each with a wake-up that leaves the VM | 30 |
| the NBD socket's writes; all reads; waiting, with 1.1 context switches | 13; 10; 8 |
| hashes, codes and ciphers | about 25 |
| all other code, which we estimate at 15 if it ran without pause | about 60 |
| the workers in all | 160 |

The workers have a fifth of that load's 800 µs. With the same packets, their roofline is thus about 100.

## What was kept

- An append's task is woken by its quorum, and not by each acknowledgement. That task is the holder's, with every future of a commit inside it.
- A fence check has a task of its own. Each of its answers used to wake every read that it covered.
- Large futures are boxed once, and no longer copied five times on their way into the executor.
- An extent is inserted with two searches of its tree, where it took five.

Together they take 4 to 7% off [a busy worker](3561-a-small-request-stays-on-its-worker.md), and nothing that we could measure off the main load. They were not timed one by one.

## What lost

Each has a switch in dc9f3396, on the branch `lost/host-switches`, and took three turns on the idle machine of 3561. The naps are in 593c32e0, and were timed on the busy one.

| idea | why it seemed good | with | without |
|---|---|--:|--:|
| Each thread reuses the blocks that it has freed last, before mimalloc's | mimalloc's fast path had 4% of the samples, which are cache misses | 16 volumes' reads: 42; 43; 43 µs on the workers | 43; 45; 41 |
| The program's code lies on huge pages, by `MADV_COLLAPSE` | [An earlier run](1951-a-flat-profile-and-fewer-workers.md) suggested a tenth | the same | 45; 42; 43 |
| Both, on the main load | | 158; 169; 156 | 160; 158; 162 |
| A fence check waits until it covers half of its volume's reads | Reads that trickle in have a check each | 88; 84; 86 thousand reads a second | 97; 86; 90 |
| A worker with twelve requests begins a turn only every 100 µs | Larger batches | 109; 110 | 108; 126 |
| All volumes share one worker | They share packets, wake-ups and a warm cache | main load: 155; 164; 163 µs on workers and couriers | 187; 199; 184 |
| … the servers' µs | | 441; 442; 432 | 531; 474; 447 |
| … the reads' median, µs | | 1,211; 1,336; 1,328 | 1,248; 1,283; 1,150 |

One worker saves about 7% of the whole, at 60% of a core. It would need volumes that move between threads as the load rises, and a burst of one guest would hold up all the others. So that was not built.

## The wrong guess

We took the gap between 15 and 60 µs for misses on data and in the TLB, and neither remedy moved it. What is left is the code itself, which a thread that has slept must fetch and predict anew.
The VM has no counters that could show that. It fits the one worker's gain, and that of profile-guided optimisation.
