# A read can go round a paused server at once

## The problem

The main load's reads should keep a p99.9 of 5 ms beside a server that stops for 100 ms twice a second. A probe noted each request's time in the gateway, and how much of it the worker was busy. This is 19 s on an idle EPYC VM, at 84%:

| | median, ms | p99 | p99.9 |
|---|--:|--:|--:|
| a Confirm, which needs no disk | 0.45 | 1.8 | 3.2 |
| an Append, to one member | 1.2 | 4.8 | 8.0 |
| a guest's read | 1.0 | 4.5 | 6.8 |
| a guest's write | 2.1 | 8.1 | 12.6 |

The worker was busy for three quarters of a median read's time. A request comes in a burst of seven on average, and [each costs 160 µs](3562-what-a-request-costs-on-its-host.md).
Two thirds of the slowest hundredth had been hedged. A server was avoided only after three late reads in a row, and each worker found that out by itself, in every pause.

## The rule

The worker knew better all along: every append goes to that server too, and ends without it. So a server that has said nothing since a guest's request ended without it, and has had twice the time that the others took, is avoided until its next word.
The evidence is relative, so a slow disk under all servers marks none. A plain timeout on silence would have sent the cleaner round every server that is busy with a Put.

## What it gains

A switch turned the rule on and off every two seconds, on one lived-in cluster: 4 GiB at 84%, 16 cores of an idle EPYC VM, one disk. It is 08cd8920, on the branch `lost/host-pauses-probe`.
Each cell has two figures, since a second switch sent more to couriers in half of the time. Times are the gateway's, at 5,000 requests a second beside the staller.

| | without | with |
|---|--:|--:|
| 4 KiB reads, 20,000 for each figure: share that is hedged | 1.3%; 1.2% | **0.25%; 0.25%** |
| … Gets for each | 1.20; 1.19 | **1.11; 1.11** |
| … median, ms | 0.45; 0.45 | 0.44; 0.45 |
| … p99 | 1.47; 1.39 | **1.06; 1.12** |
| … p99.9 | 1.92; 1.83 | 1.65; 1.72 |
| the main load, 30,000 reads for each figure: hedged | 4.3%; 4.0% | **1.1%; 1.3%** |
| … Gets for each read, with those of writes to parts of blocks | 2.27; 2.27 | **2.03; 2.04** |
| … reads' median | 0.98; 0.94 | 0.94; 0.92 |
| … p99.9 | 6.3; 8.1 | 7.9; 25.7 |
| … p99.9 in another 16 s, of 5,000 reads each | 6.4; 6.3 | 6.3; 5.1 |

With no staller, those 4 KiB reads had a p99.9 of 1.3 to 2.0 ms, with or without the rule. So the staller no longer shows in it. At the guest it was 3.6 medians without the staller and 3.4 with it, over both settings.

**The main load's p99.9 is not shown to be better, and misses 5 ms.** The long run's worse figures came with writes of 19 and 45 ms, which the rule does not touch, so we take them for stalls of the disk.
With no staller at all it was 4.5 to 5.3 ms, of which the worker was busy for about 3. An earlier run, whose host withheld its CPU, gave the same counts and no usable times.

## Where every server is late at times

We feared that the rule would multiply the Gets where no server stalls but all are slow now and then. So the gateways of two test builds took three turns on one cluster in memory, at a load average of about 300.
Under the main load at 1,000 a second, on four volumes, each I/O took 1.18, 1.09 and 1.63 Gets without the rule, and **0.90, 0.88 and 0.93** with it. That build also fetched a scattered read in one errand, which asks for the same Gets.

**Tests.** `no_read_waits_for_a_server_that_a_fence_check_has_found_paused`, and the story `a_read_goes_round_a_server_that_an_append_has_found_paused` for the mutant `asks_paused_servers`.

## What gained nothing

The second switch gave couriers every errand from 48 KiB on, and lone ones from 128 KiB, so that a burst's writes would not hold up its reads. The reads' median fell by 3%, the writes' rose by 2 to 8%, and no tail was shorter.

## A quiet volume

The same run timed a volume with 200 reads a second, beside sixteen loud ones.

| beside | its p99, ms | a Get's median | a Confirm's | the workers' turns over 0.3 ms, p99 |
|---|--:|--:|--:|--:|
| the main load | 3.0 | 0.7 | 0.4 | 1.4 |
| 4 KiB writes | 5.7 | 1.1 | 0.4 | 1.7 |
| 64 KiB writes | 6.4 | 1.2 | 0.4 | 1.8 |
| 1 MiB reads | **37** | 14 | 4.4 | 5.2 |

Beside large reads, a Get takes 13 ms on the couriers' links too, so most of that is the disks' queue: the loud guests keep 32 MiB in flight. A host cannot bound that without knowing how many disks it reads from, so it is for the servers to do.
The rest is the host's. An aged megabyte lies in many segments and takes 40 Gets, and each segment's errand counts as small. So two thirds of them run on the workers, and share their links with the quiet volume. Placing a read's errands by the size of the whole read was not tried.
