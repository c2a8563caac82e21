# Small requests, and the number

**Problem.** The number is to be 4,000 I/Os per CPU-second at 20,000 a second, inside the bounds on p99.9. The first
measurement of the main load, on an idle 32-core AMD EPYC VM with 16 cores in use, gave 2,140 at that rate, with a read
p99.9 of 22 to 27 ms; no rate was inside the bounds.

**The profile is flat.** At 20,000 a second, 40% of the CPU is the kernel's, and two fifths of that is waking threads.
Copies are 5 to 7%, BLAKE3 is 3.5% and TLS 3%. Nothing else reaches 3%. A server took 16 µs of its own code for a Prepare
and a Commit of one block, where the check is 1 µs in a loop by itself. We put that down to cold caches, but had no
hardware counters to show it.

| change | what led to it | effect |
|---|---|---|
| mimalloc, keeping freed memory for 15 s | 28% of one profile was the kernel zeroing huge pages; a first touch held the loop for about 5 ms | 2,140 to 2,308, with other changes between the two commits |
| recent versions expire as new ones come | a tick's worth was 4,000 cold frees in a row | turns over 2 ms are now rare: 1 to 13 in 32 server-seconds |
| a read does not wait for a Prepare's sync | a pending version can only make it say less | not measured alone |
| a server whose changes queue behind a sync naps until it ends, 200 µs at most | waking was 17% of the CPU | 2,488 to 2,598, one run each, on a busy machine |
| connections share four workers until each has eight | eight workers sent eight thin frames | 2,308 to 2,537 with four workers; two gave 2,328 |
| retired versions are kept only for blocks being read | their table was 6% of the CPU | with the next, 4,762–5,301 to 6,195–6,753 for 4 KiB writes, on a busy machine |
| a worker spins up to 200 µs for a guest with one request | a read at depth 1 took 105 µs on busy cores and 260 on idle ones | p50 306 to 209 µs, for 0.6 of a core while it lasts |
| collected segments are written over in every stream; background writes are 256 KiB, one at a time | all servers' syncs stalled together, beside bursts of writes and discards | see the tails below |
| one unit of code generation, and fat LTO | the flat profile | not measured alone; the build takes twice as long |

All but the first, together, against `5aff7f9` (which also lacks one change of [0024](0024-large-requests.md)): three runs each, in
turn, on the idle VM, with 8 servers and no liar. The median, then the worst.

| | before | after |
|---|---|---|
| main load at 20,000 a second: I/Os per CPU-second | 2,210 (2,191) | 2,546 (2,545) |
| the same: read and write p99.9, ms | 15.9 (25.2), 39.1 (47.5) | 11.7 (16.7), 35.1 (39.4) |
| at 10,000 a second: I/Os per CPU-second | 1,787 (1,763) | 1,903 (1,894) |
| the same: read and write p99.9, ms | 12.9 (40.5), 28.2 (96.3) | 7.0 (9.1), 11.6 (13.0) |
| 4 KiB reads at 4 × 32: a second, and per CPU-second | 145,836 (136,338), 17,087 | 152,065 (145,911), 17,900 |
| 4 KiB writes at 4 × 32: the same | 43,049 (41,309), 4,313 | **40,860** (40,016), 4,819 |

**The cost.** Flat-out small writes are 5% slower, for 11% less CPU each; the nap is the likely cause. With four background
writes in flight, which this measurement had for large frames, a small store filled 4% sooner, so it went back to two.

**The number is still missed**; [PERFORMANCE.md](../docs/PERFORMANCE.md) has the last figures. What is known of why:
- On tmpfs, with no disk to blame, read p99.9 was 6 ms at 10,000 a second (on a busy machine). The load comes in bursts,
  one worker handles a burst, and its reads wait behind its writes at the gateway and at each server.
- The load doubles for a tenth of the time, and twice 20,000 a second is about all that 16 cores do.
- A write is 24 messages and 12 syncs. A design with one round and five servers took 61 µs of CPU where ours took 136
  ([0022](0022-the-price-of-distrust.md)), so the protocol's shape costs more than its cryptography.

**Not tried yet:** serving a turn's reads before its writes; one Commit message for all of a turn's writes to a server;
touching fresh memory on another thread; sockets on the store's io_uring.

**Wrong guesses.** We expected fewer workers to keep on helping, and two were worse than four (though always run
later, so with more to collect). And we first profiled beside
builds and tests, on other cores but the same disk: syncs then stalled for up to 118 ms, and no tail could be told from the
neighbours'.

**The default block size stays 4 KiB.** On the main load with a liar, 4 KiB and 16 KiB blocks are nearly level: 3,085 and
2,954 I/Os per CPU-second at 20,000 a second, and 27,180 and 22,198 a second flat out. 16 KiB held the bounds to a higher
rate (4,046 against 3,222), which is within this machine's drift. 64 KiB blocks, where most writes must read first, held
them at no rate and reached 10,627 flat out.
