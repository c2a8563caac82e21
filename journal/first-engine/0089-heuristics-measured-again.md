# 0089. The older heuristics, measured again

**The problem.** The server's loop and the gateway had rules that were fitted to the old store and to writes of two rounds. Each
should stay only if it still gains more than the noise. And with quick writes, a stuttering server lengthened the slowest writes.

**Method.** One build, with a switch for each rule, on 16 cores of an idle AMD EPYC VM, without link-time optimisation. Six servers hold
2 GiB in 16 volumes and share one disk; one of them stutters. The cluster restarts for each setting, so its caches are large but cold.
The settings take turns, three times, for 3 to 8 s each. Figures are medians, with the worst run in brackets.

## The server's rests

A server could *gather* (leave its sockets alone during a sync), *nap* while changes queued, and *defer* background work in a surge. Whether
it did depended on six volumes being active and on an estimate of its load with nine constants ([0048](0048-a-servers-turns.md)).

| the main load at 14,000 a second | I/Os per CPU-second | read p50, ms | read p99.9 | write p99.9 |
|---|--:|--:|--:|--:|
| all three rules | 2,436 (2,430) | 2.0 | 26 (87) | 38 (91) |
| gathering alone, with six volumes or more | 2,440 (2,440) | 2.1 | 27 (40) | 40 (64) |
| gathering alone, always | 2,484 (2,469) | 1.9 | 19 (23) | 34 (34) |
| **none** | 2,311 (2,288) | 1.6 | 14 (15) | 28 (28) |

At 1,000 and 6,000 a second the rules changed nothing. So they save 5% of the CPU only at a rate that is far over the latency bounds, and
they lengthen the tail that sets the rate. All three are deleted, with the load estimator. An earlier series at 15,000 a second had the same
7% and no clear difference in the tail, so the gain in latency is the less certain figure.

## The others

| rule | with | without | |
|---|--:|--:|---|
| a pool of warm frame buffers: the main load, I/Os per CPU-second | 2,436 | 2,496 | deleted |
| the same: 4 KiB writes for each CPU-second | 6,213 | 6,078 | |
| a turn's reads leave in halves: cached 4 KiB reads a second | 154,000 (146,000) | 129,000 (129,000) | kept; it costs 6% more CPU |
| four workers, against one: I/Os per CPU-second at 1,000 a second | 1,195 | 1,216 | kept |
| at 6,000 | 1,832 | 2,008 | |
| write p99.9 at 6,000 and at 15,000, ms | 9.1, 13 | 12, 462 | |

The pool and the halves were switched off together; the halves concern only loads of many reads. On an 8-core VM one worker saved a quarter
of the CPU at 1,000 a second, which tempted us to bring back the moving of connections between workers ([0050](0050-fewer-frames-and-shorter-waits.md)). The quiet
machine did not bear that out. The busy-poll for a lone guest, the receive workers and the processor's prefetch were not measured again.

## How long a quick write waits

It waited for its last members as long again as the first m+f had taken. A stutterer holds 3% of its answers, so each of those writes took
three rounds' time, and longest when the disk was slow anyway.

| at 6,000 a second | I/Os per CPU-second | write p50, ms | write p99 | write p99.9 |
|---|--:|--:|--:|--:|
| quick writes off | 1,636 (1,626) | 3.6 | 6.7 | 9.4 (10.8) |
| as long again, and 1 ms at least | 1,832 (1,815) | 2.4 | 6.5 | 9.1 (10.0) |
| **half a millisecond** | 1,817 (1,807) | 2.3 | 5.7 | 8.2 (8.9) |

At 1,000 a second quick writes take 0.78 cores against 0.97, and the fixed wait brings p99.9 from 7.8 to 6.2 ms. So quick writes stay on by default.

## A quiet neighbour

[0072](0072-bursts.md) left a quiet volume's reads over their bound of 5 ms beside a volume at full blast, and guessed that they waited for a core. Part of the cause was
another. A server measures its queue between turns, and a read of cached data is begun and ended within one turn. So a loop that spent all its time in long turns of
large reads saw an empty queue. Long turns now count as having no room, as they do at the gateway.

| no faults; the quiet volume's read p99, and write p99, in ms | before | **turns over 1 ms** | over 0.4 ms | over 0.2 ms |
|---|--:|--:|--:|--:|
| beside 1 MiB reads | 11.6, 14.9 | 8.5, 11.3 | 6.8, 8.8 | 5.1, 7.5 |
| beside 1 MiB writes | 6.8, 11.2 | 8.0, 14.0 | 3.3, 5.0 | 4.8, 7.1 |
| beside the main load, flat out | 3.3, 6.5 | 3.6, 7.3 | 3.0, 4.6 | 2.3, 3.9 |
| bursty guests at 3,800 a second: write p99.9 | 16 (22) | 23 (25) | 22 (24) | 24 (27) |
| the main load at 14,000 a second: write p99.9 | 20 (24) | 12 (25) | 36 (77) | 49 (64) |

The last two columns also lower the gateway's limit to match, and `max_queue_delay_microseconds` to 1,000 and 500. They nearly meet the bound, but they
slow the main load while the servers still have room, which is the fault that windows were made to cure. We kept 1 ms. **So the bound holds beside
small and mixed requests, and is missed beside 1 MiB requests at full blast.**

## Overload

[0091](0091-the-targets-measured.md) found that the cached main load now overloads at about 18,000 a second, where `8d42090` served 25,000. We suspected the windows. On an 8-core VM with no fault, it served 16,400
and 18,100 a second with the servers' windows, and 15,500 and 14,900 without them, so they are not the cause there. In all four runs one thread of one server was fully busy while the other servers' loops were at about
70%. That may be a server that has fallen behind and keeps resyncing. We did not confirm it.
