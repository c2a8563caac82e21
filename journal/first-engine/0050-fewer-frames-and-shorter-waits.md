# Fewer frames, and shorter waits for memory

**Problem.** The main load was a tenth too dear, and cached 4 KiB reads a quarter. The gateway is a third of the first and
nearly half of the second. On the main load half of its time is the kernel's, and a fifth goes on waking and being woken.
On reads, a quarter of a server's time was waiting for memory.

**Method.** Runs of one build differ by 5% and more here. So most options were switched inside one running cluster,
between runs of a second or less, in turn. Figures are medians, from a Xeon VM with builds on its other cores, without LTO.
The main load ran at 20,000 a second.

## Kept: a batch's memory is fetched in stages

A read follows five pointers on each server: two in the table of pages, the page, the slot and the piece. The server already
fetched ahead, but one request at a time, and in a VM even the order to fetch waits until its address is translated. Now all
of a batch's requests take each step together. 4 KiB reads of 1 GiB, at 4 × 32:

| | runs | a second | for each CPU-second | the servers' µs |
|---|---|---|---|---|
| before | 31 | 263,000 | 35,900 | 15.2 |
| in stages (`19726b0`) | 31 | 270,000 | 38,300 | 13.5 |

Between two clusters, five runs each, it was 34,600 (33,300 at worst) against 37,000 (34,500). With 256 MiB, which the
processor's cache nearly holds, it gains 1%. The main load, small writes, 1 MiB requests and lone requests moved by less
than the noise. Fetching whole pieces that early was worse than fetching their ends.

## On request: a build guided by a profile

With LTO, two clusters, five runs each; I/Os per CPU-second:

| | plain | guided |
|---|---|---|
| the main load | 4,001 | 4,119 |
| 4 KiB reads | 32,600 | 34,100 |
| 4 KiB writes | 9,400 | 10,100 |

That is 3 to 7%, so hardly beyond the noise, and the profile came from the same kinds of load. It takes three builds and
a running cluster, and no two results are the same. So it is `cargo xtask tune`, or `deb --tuned`. What we publish is the plain build.

## Built and dropped: lodging

Each turn of a worker costs a frame and a wake-up at six servers, however little it holds. With two workers in place of
four the main load did 3,858 I/Os per CPU-second against 3,460, and with one 4,522; but write p99.9 went from 12 ms to 18
and 53. So we let connections move (`7ed830e`). A worker with time to spare lodged them with another, which sent them home
once it had not slept for 3 ms. Sixteen runs each, with a stuttering server:

| lodgers go home | I/Os per CPU-second | read p99.9, ms | write p99.9 |
|---|---|---|---|
| no lodging | 3,858 | 4.4 | 8.4 |
| after 3 ms awake | 4,131 | 5.2 | 9.9 |
| after 2 ms | 4,082 | 5.2 | 9.1 |
| after 2 ms, or beyond 6 requests for each connection | 3,944 | 4.7 | 8.5 |

Every gain cost tail, and the number is bounded by the tail. Offering more load makes the same trade with no code. On a
slower EPYC, which that rate saturates, an earlier form gained 1 to 3%.

## Also dropped

| option | result |
|---|---|
| pieces and blocks in a pool of warm buffers (`c2b8c60`) | reads: 38,100 against 38,300 without; the main load: 3,597 against 3,694 |
| workers look at their sockets only every 300 or 500 µs, in step or not | 2 to 4% on the main load, for about 0.3 ms more on each read |
| a turn's reads leave whole, not in halves | 44,100 against 40,600 for each CPU-second, but 252,000 against 291,000 a second |
| writes spill to other workers from 512 KiB in a turn, not 256 | 3,684 against 3,692 |

**Not built**, because the profile leaves too little for them. *One message for many reads:* framing, decoding and dispatch
are about a tenth of either side, and half of that would stay. *Sends through io_uring:* entering the kernel is under 1%; the
cost is the wake-up, which would stay. *A quicker cipher:* it is AES-128-GCM with VAES already, and 5%.

**Wrong guesses.** The profile showed the allocator and the copies waiting for cold memory, so the pool looked certain, and
one short trial gave it 3%. Thirty-one runs gave it nothing. And we expected the gateway's own wake-ups to be the cost;
it was the number of frames.

**Cached reads still miss both aims**, by our estimate by about a tenth in rate and a sixth in CPU.

## The stutterer's tail of 24 ms

[0031](0031-where-the-targets-stand.md) left one such run unexplained. Its record shows that the liar alone cannot have
caused it. A stutterer holds 3% of answers, and any four others settle a read. But 1% of all the run's reads took over 14 ms,
which is every read for 20 ms. The generator was late in that run as in no other: by 1.1 ms at its p99, against 0.1. Most likely the whole
machine was short of CPU for a moment.

Eighteen more runs with a stutterer, one of them straight after its restart, had a p99.9 of 0.6 to 2.6 ms. With a *second*
server stopped for 100 ms, the longest read took 24 ms, both times: a read with three answers asks the sixth member only
when its timer ends, after 20 ms and up to 4 more. That is two faults, and reached under 0.1% of reads. We did not see the 84 ms
of [0029](0029-reads-at-the-gateway.md) again, and have no record of that run.
