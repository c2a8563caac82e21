# Staying awake for a lone writer

A guest that writes one block after another waits for two wake-ups of each server. A server that always spins saves those, but doubles the main load's CPU ([journal 1810](1810-wake-ups-are-not-the-gap.md)).

**Now a server spins only while most Appends are of one volume, and each comes after the last one's answer and within 1 ms of its arrival.** That takes a fifth to a quarter off a lone write, and costs the main load nothing.
**The price is 2.3 to 2.6 times the CPU for such a writer:** each of its log's servers takes most of a core while it writes. A hostile holder can cause that too.

## What it gains

The settings were switched on one running cluster, in 3 to 6 turns of 1 to 2 s, on 16 cores of an AMD EPYC VM with one virtual disk. It held 4 GiB at 84% and 4+2, aged for one pass or 30 s.
A figure is the median, with the range. The scripts are on the branches `cpu-lost-settings` and, for the second series, `cpu-lost-narrow-log`. That series had a busier host.

| | sleeping | spinning |
|---|--:|--:|
| a lone write's median, µs | 658 (614–753) | **521 (442–591)** |
| … in the second series | 836 (703–932) | 613 (532–713) |
| … its p99, in the first | 2,373 (1,902–2,853) | 2,433 (1,975–2,841) |
| lone writes for each CPU-second | 666 (661–686) | 254 (234–308) |
| … in the second series | 551 (512–637) | 236 (203–277) |
| the main load's I/Os for each CPU-second | 1,183 (1,084–1,207) | 1,182 (1,109–1,213) |
| one volume at depth 16, writes for each CPU-second, in the second series | 2,648 (2,607–2,747) | 2,708 (2,630–2,779) |

The target is about 490 µs, so it stays just missed.

## A machine without spare cores

A loop that spins can take the core of the thread that it waits for. So it yields between its polls, and if another thread then keeps the core, it does not spin for a hundred times as long. The gateway's workers now do the same.

| all processes on four cores | a lone write's median, µs |
|---|--:|
| servers that sleep | 571 (537–605) |
| servers that spin regardless | 873 (833–887) |
| servers that yield and pause | 568 (481–571) |

With cores to spare, the yield's cost is within the noise: 518 µs with it and 472 without in the first series, and 613 and 639 in the second.

## What lost

A gateway's worker that spins for 600 µs in place of 200, and so through the servers' syncs, gave 518 µs (460–532) against 521.

A log of four members in place of six takes off another quarter, but costs throughput ([journal 1951](1951-a-flat-profile-and-fewer-workers.md)).
