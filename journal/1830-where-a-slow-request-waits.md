# Where a slow request waits

[Journal 1760](1760-where-the-spare-space-goes.md) left the main load with a p99.9 of 11 ms for reads and 47 for writes, against 5 and 10, and with no known cause.
A trace found three causes. **No remedy is released, so the target stays missed.**

## The method

The branch `tails-probe-1` records each request, each long turn of a loop, each transfer of a disk, and each wait in a holder's throttle. Its `probe/run.py` blames a slow request
on whichever of those covers most of its time, if that is a third or more. That shows what coincides, and is no proof.

The cluster was the benchmark's, at 5,000 requests a second, but on all 32 cores of a quiet machine, and aged for only 20 s. Three runs of 30 s on the disk took turns with three in memory.
The daemons were restarted between runs, and the five settings below changed every second.

| | on the disk | in memory |
|---|--:|--:|
| p99.9 of reads, ms | 11, 8.3, 8.9 | 7.4, 6.9, 6.5 |
| p99.9 of writes, ms | 38, 13, 63 | 9.1, 8.6, 8.1 |
| … with the 6 s outside the trace, nearly all at the start | 37, 79, 65 | 9.4, 39, 44 |
| p99.9 of the journal's writes, ms | 19, 4.3, 5.0 | 2.2, 2.0, 2.0 |
| reads beyond 5 ms, of about 37,000 | 1,752, 406, 529 | 230, 178, 167 |
| … beside long turns of the gateway's worker | 349, 261, 326 | 181, 154, 140 |
| … of a server's loop | 305, 106, 168 | 22, 12, 20 |
| … beside a slow transfer | 1,063, 2, 2 | 2, 1, 0 |
| writes beyond 10 ms, of about 112,000 | 7,602, 297, 991 | 62, 68, 65 |
| … beside long turns of the gateway's worker | 320, 122, 297 | 43, 45, 42 |
| … beside a slow transfer | 7,006, 2, 30 | 0, 0, 0 |
| … paced, or short of space | 0, 22, 521 | 0, 0, 0 |
| … short of log or memory | 0, 0, 0 | 0, 0, 0 |

## The causes

1. **The cleaner shares its guest's thread.** A read takes several turns, and during a cleaning each can last 1 to 5 ms. So reads miss the target even with no disk.
2. **A guest outruns its share of a cleaning,** and is paced or waits for the commit. That is rare, but one such spell lasted 238 ms. The long waits outside the trace
   came only after a restart, also in memory, and are probably the same in a holder's first cleaning.
3. **The shared disk has slow spells,** as in the first run, which followed the ageing.

## What each setting gained

These are the percentages of requests beyond their bound. Each has only 6 s behind it.

| | reads, disk | writes, disk | reads, memory | writes, memory |
|---|--:|--:|--:|--:|
| as released | 5.8, 1.4, 1.7 | 5.5, 0.73, 2.6 | 1.5, 0.91, 0.61 | 0.06, 0.09, 0.09 |
| the links' bulk lane moves about 64 KiB each way in a turn | 5.5, 1.4, 1.5 | 10, 0.21, 0.65 | 0.24, 0.29, 0.58 | 0.03, 0.01, 0.01 |
| that, and no checks on a server's loop | 3.9, 1.1, 1.2 | 6.7, 0.09, 0.55 | 0.54, 0.62, 0.30 | 0.00, 0.07, 0.02 |
| both, and disk writes of at most 3 slots | 5.5, 0.60, 0.95 | 9.8, 0.12, 0.24 | 0.54, 0.24, 0.48 | 0.05, 0.10, 0.11 |
| … of one slot, in a lane of 64 KiB | 2.6, 0.94, 1.7 | 1.7, 0.17, 0.36 | 0.29, 0.30, 0.28 | 0.13, 0.02, 0.06 |

The target is 0.1, which no setting reaches for reads. The bounded turn helps in memory, and not clearly on the disk. The narrowest lane helps only in a slow spell.

## Built, and not released

The branch `tails` has three commits.

- **The bounded turn.** Its cost in CPU and in throughput was not measured.
- **A cleaning that begins earlier,** by what its guest has lately written during one. It was not timed.
- **The benchmark's rows `staller`, `pauses` and `quiet`.** They ran once, with both changes, 1 GiB in memory, and rows of 3 s on a busy machine. Five takeovers took 26 to 43 ms.
  The longest wait beside a server's death was 81 ms, and 52 with no fault. The p99.9 of small reads was 17 medians beside a staller, and 10 without.
  A quiet volume's worst p99 was 102 ms for reads and 59 for writes. The generator itself was up to 14 ms late, so these settle no target.

## Wrong guesses

- **That the smaller logs make writes wait.** None waited for its log in the 180 s of the trace.
- **That the disk explains all the long tails.** It explains one run of three.

## Next

Give cleaning a thread of its own. Its own steps, apart from TLS, hold the worker for 2 ms or more about once a second, which no bound on the links shortens.
