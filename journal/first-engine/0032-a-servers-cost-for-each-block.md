# What a block costs a server

**Problem.** On the main load a server's loop was three quarters busy at 20,000 I/Os a second, so every surge saturated
it. Cryptography was a seventh of its time. The rest had no peak, but by source line much of it was waiting for memory: a
miss takes 160 ns here, and the data that streams through empties the cache between a Prepare and its Commit.

**Method.** The machine's speed drifted by a factor of two, so most variants ran *side by side*: some servers of one
cluster on each build, under the same load. That tells about 2% apart. Figures are a server's CPU, without LTO.

| change | effect | kept |
|---|---|---|
| pending versions found by their block's slot; an overwritten piece's memory used again; records fetched ahead over a batch of requests | −9% on the main load and on 4 KiB writes, −11% on cached reads | yes |
| the buffers of incoming frames used again while they are warm | −3% | yes |
| a nap of 600 µs behind a sync, not 200 | −2 to −10%; write p99.9 25 to 16 ms, twice; a read may wait that long | yes |
| jemalloc, whose caches hand out what was freed last | +2%: the miss moves from the allocator to the first write | no |
| non-temporal copies, other prefetches, look-ups in a tight loop | nothing | no |
| porters for small Prepares when the loop is pressed | the loop −3%, the process +26% | no |
| turns three times as long | nothing | no |
| keeping retired versions for 30 ms after a Read, not 1 s | −3% of serving; not worth a slow reader's extra round | no |
| spinning for 40 µs before sleeping, on cached reads | as many wake-ups, +25% | no |
| sending durable answers before serving new input | no better tail, and 4 KiB writes 10 to 20% slower | no |
| syncs at least 0.9 ms apart when busy (`dfa1b5b`) | −2 to −5%, but 4 KiB writes at 4 × 32 lose a fifth of their rate | no |

A turn also looked at every group twice. It now looks only at those that have work (`member/places.rs`). That was not
measured with many groups.

**End to end**, with the gateway's and the store's changes of the same time: `8438035` against `8febc6e`, with LTO, three
runs each in turn, one server stuttering, 512 MiB, and builds on the other cores. The median, then the worst.

| | before | after |
|---|---|---|
| at 20,000 a second: I/Os per CPU-second | 3,343 (3,298) | 3,607 (3,454) |
| read p99.9, ms | 31 (55) | 5.9 (7.2) |
| write p99.9, ms | 95 (125) | 15 (17) |
| flat out, I/Os a second | 29,700 (29,100) | 39,000 (35,200) |

**The number is still missed.** My wrong guess was that copies dominate; no way of copying made a difference. And at a
fixed rate a quicker loop spends much of its gain on more turns and more syncs. Spacing syncs only when the arrivals do
not depend on the answers would get some of that back, and was not built.

**Intake** on tmpfs, without LTO, three runs each in turn: 2,141 MB/s (2,075 at worst) on 3.3 to 3.7 cores, with a median
latency of 7.7 ms. The crash-only build took in 1,939 (1,842) on 2.8 cores, at 8.6 ms. The 1,654 on record was not
measured again beside these, so how much of the gain is the code's is not known.
