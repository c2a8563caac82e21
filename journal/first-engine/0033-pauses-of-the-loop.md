# Pauses of a server's loop

**Problem.** A read may take 5 ms at p99.9. A timer on each phase of a turn showed pauses of 5 to 11 ms several times a
second, in whichever phase allocated.

**Huge pages.** The first touch of one takes 5 ms in this VM, whose host must back it first.

| option | pauses while receiving and serving | CPU |
|---|---|---|
| huge pages, touched by the loop | 5 to 11 ms | |
| small pages | under 2 ms | 7 to 10% more |
| huge pages, touched ahead by a thread (`stonework/src/memory.rs`) | under 2 ms | chosen |

The price is up to 160 MiB in each server and gateway that has grown past 64 MiB. It leans on the order in which the
allocator fills its arenas, but only for speed. The first version warmed an arena of its own, which the allocator never
reached: it had made one before `main`.

**The store.** A trace of the block device showed discards of 10 to 16 MB that stopped the whole disk for 7 to 11 ms
each, 43 of them in 1.5 s; see [0036](0036-collecting-by-manifests.md). A step of a checkpoint held the loop for 2 to
5 ms. The longest phase seen since, at 20,000 a second, was 2.2 ms. Waits of hundreds of milliseconds with no fault came
when such stalls met a loop that was already saturated; that the 580 ms on record was one of them is likely, not shown.

**Surges.** Background work took a tenth of a saturated loop. It now waits while turns are long, for 100 ms at most and a
quarter of the time at most, and never when space is short (`server/src/pressure.rs`). One run each: read p99.9 13 to
8 ms, write 34 to 23.

**A server killed** at 18,000 to 20,000 a second: the longest waits were 21 and 18 ms on fresh clusters. They were 94 and
60 ms when a server had been restarted three seconds before, on a busier machine. That is over the 50 allowed, and was not
traced.

**Idle.** The sample of 20% was the first of all six servers: the stores tidy up three seconds after the last write. The
measurement now waits for that to end. Afterwards a server takes 0.1 to 0.2% of a core.
