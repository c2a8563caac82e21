# Fewer turns for a busy server

**Problem.** The number was 3,609 at 20,000 a second, with a write p99.9 just over its bound, and the profile had no peak.
So we profiled the servers at three rates, and divided by the I/Os. In µs of all six servers for each:

| I/Os a second | 10,000 | 20,000 | 30,000 |
|---|--:|--:|--:|
| the kernel: waking, sending, starting syncs | 137 | 72 | 46 |
| our own code | 157 | 140 | 122 |

The kernel takes 1.4 cores at every rate. A loop turns as often as the disk and the sockets let it, whatever there is to do.
A timer on each phase showed 3,400 turns a second for 1,500 syncs, since every step of background work looked at the
sockets, and served and answered the little that it found. It also showed that the collector went on through surges, at
three quarters of its usual pace: "a long turn" was too unsteady a sign of one. And nearly all of the slowest writes are in surges.

**Method.** This VM's speed moves by 15% within a minute. So the options were switched inside one running cluster, in turn.
All is on the main load with a stuttering server.

| a busy server with many volumes… | I/Os per CPU-second | read p50, p99.9, ms | write p50, p99.9 | at 13,000 a second |
|---|--:|--:|--:|--:|
| naps only when changes queue behind a sync, as before | 3,682 (3,537) | 0.9, 4.0 | 2.4, 8.0 | 2,928 |
| **gathers**: leaves its sockets alone while any sync is under way (`2e06514`) | 3,922 (3,687) | 1.0, 4.2 | 2.8, 7.8 | 3,013 |
| looks at them every 0.7 ms, in step with the other servers | 4,055 (4,015) | 1.2, 4.0 | 3.4, 8.6 | |
| every 1 ms (`48f57e5`) | 4,201 (4,087) | 1.4, 4.9 | 4.4, 9.8 | 3,454 |

These are medians of seven runs of 2 s at 20,000 a second, with LTO, on a quiet Xeon VM; the worst is in brackets. The 0.7 ms row and
the gathering row each had one run with a stall of 20 ms. Minutes earlier, with the host slower, 21,000 a second was beyond
the bounds for all, and the order was the same: 3,349, 3,494 and 3,744.

**Why gathering.** A beat is the cheapest at a given rate, and by more at a low one. But it uses up the room under the bounds,
which gathering can spend on a higher rate, with about the same gain. And every guest would feel its median write grow by
half, to save a fourteenth of the CPU. Gathering waits only when no new write could go out anyway.

With it came three smaller changes.

- A surge is now told by the loop's share of time on requests, over 8 ms against 300. The collector's writes in surges
  fell from 28 MB/s to 12, and the loop does not gather during one.
- A turn looks for a finished sync at its end too. Median writes were 0 to 11% quicker, in six pairs on an EPYC.
- **A server with fewer than six volumes never rests.** Few guests wait for its answers before they send more, so its pace is
  theirs. Gathering cost 4 KiB writes at 4 × 32 up to a sixth of their rate. The old nap had been costing them as much: 54,994
  and 51,488 a second with it, against 62,130 and 61,269 without, for the same CPU each.

**The cost.** On a busy server with many volumes, the median read is 0.15 ms longer and the median write 0.3.

## Tried and dropped

| option | result |
|---|---|
| **two loops for each disk.** We ran 12 servers in 6 racks, one rack stuttering, which is that design with nothing shared | 2,570 to 2,660 at 20,000 a second, where six did 3,400 to 3,580 on as busy a machine. At 32,000 they did 3,600, with tails of 20 and 35 ms. Each loop pays for its own turns, and they share the disk |
| a core of its own for each loop | 2,900 against 2,950 |
| a second sync in flight from 48 KiB on | within the noise |
| the gateway's workers turn at most every 200 µs | 3% less CPU, for 0.2 to 0.5 ms on the median read |
| garbage up to twice what is live | 4% less of a server's CPU, before the collector had started again. Only a nearly empty disk could afford it |
| collecting by age as well as emptiness | in a small simulation, 6 to 13% fewer copies under skew and none without: under 1% of the CPU |

**Wrong guesses.** [0031](0031-where-the-targets-stand.md) expected more threads to bring the number, since they give room in
surges. But room is idle time, and an idle loop turns faster. We also thought that threads moving between cores emptied their
caches, and pinning them changed nothing.

**Old against new**, with the other changes of the same time: `9ef46cf` against `1276b68`, with LTO, three runs each in turn, on an
idle EPYC VM. The median, then the worst.

| | before | after |
|---|--:|--:|
| the main load at 10,000 a second, I/Os per CPU-second | 2,263 (2,194) | 2,340 (2,265) |
| at 16,000 | 2,756 (2,709) | 2,928 (2,842) |
| its read and write p99.9, ms | 10.7 (11.9), 17 (22) | 11.1 (11.8), 19 (20) |
| at 20,000 | 2,949 (2,880) | 3,026 (3,025) |
| 4 KiB writes at 4 × 32, a second | 38,163 (37,417) | 42,980 (37,118) |
| 4 KiB reads | 162,686 (145,335) | 165,427 (146,975) |

So the main load gained 3 to 6% there, and its tail nothing. On the Xeon, 12 runs each at 20,000 gave 3,543 and 3,657.

**Left.** On an EPYC without AVX-512, 20,000 a second saturates the loops in every surge, whatever the option: 2,600 to 3,000,
with a write p99.9 of 26 to 63 ms. At 13,000 it did 2,200 to 2,500, and one run in three was near the bounds.
