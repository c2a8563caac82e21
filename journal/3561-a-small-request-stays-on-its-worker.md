# A small request stays on its worker, unless that has most of the load

## The problem

Since [the crew](3401-a-crew-of-threads-runs-a-workers-errands.md), 4 KiB reads on sixteen volumes were 15% slower than in 0.2, and took 45% more CPU. Couriers had 19% of all samples, and the workers were no less busy for it.

## Why the rule misfired

Small errands left a worker that was 80% busy. But a loop that batches by itself is nearly always that busy: with time to spare it takes more and smaller turns, and each turn pays for its own system calls.
Results that trickle back from couriers make the turns smaller still. The fence checks also lose the Gets' packets.

## The options

The first three were timed on twelve cores of a busy EPYC VM, with 512 MiB on tmpfs, in two turns each. Runs of the same code differed by up to 20% there.

| small errands leave | 16 volumes at depth 8, thousands of reads a second | one at depth 64 | 16 volumes, thousands of writes |
|---|--:|--:|--:|
| a worker that is 80% busy, as before | 79; 90 | 60; 72 | 55; 66 |
| one that spends half of its time in turns over 300 µs (ead54288) | 72; 84 | 65; 68 | 53; 53 |
| none | 108; 126 | 52; 57 | 63; 73 |

Long turns were a wrong guess: a thread that loses its core has them too, and that is when couriers help least. And couriers did harm even where the workers were the limit, since they compete with the servers for cores.
They pay only when one worker has the load and the others idle. So that is now the rule: an errand whose requests cost more than its bytes leaves only a worker that has twice the load of all the others together.

## What it gains

c65a952e and dc9f3396 took three turns on one lived-in cluster: 2 GiB at 84%, 16 cores of an idle EPYC VM, one disk, two seconds for each figure. The branch `lost/host-switches` has the script and the switches.

| 4 KiB | before | now | with no couriers |
|---|--:|--:|--:|
| 16 volumes, thousands of reads a second | 78; 75; 83 | **88; 84; 86** | 98; 92; 86 |
| … µs for each: workers and couriers | 69; 71; 66 | **43; 44; 44** | 39; 41; 44 |
| … servers | 51; 52; 49 | 42; 44; 43 | 39; 43; 43 |
| one volume at depth 64, thousands of reads | 66; 61; 64 | 66; 66; 62 | 42; 41; 41 |
| … µs on the worker | 14.9; 16.1; 15.3 | 14.6; 14.3; 15.2 | 24; 24; 24 |
| 16 volumes, thousands of writes | 25; 28; 30 | 30; 30; 28 | 31; 27; 29 |
| … µs on the workers | 52; 53; 53 | 47; 49; 51 | 49; 52; 52 |

Every turn replayed the same addresses, which makes cleaning cheap, so the rates of writing are only for comparing.
The last two rows do not use couriers. Their few percent, and those of one volume's worker, come from [four small changes](3562-what-a-request-costs-on-its-host.md) that were in the same build.

## The roofline is the disk

That disk has one queue, and gives `fio` 124,000 random reads a second at a depth of 120, each of which then takes 1.2 ms. A guest's read took 1.29 to 1.35 of them: 1.07 Gets, because of hedges, and 1.2 to 1.26 reads for each Get.
So 92,000 to 96,000 is all that any host could get there, and sixteen volumes have nine tenths of it. On tmpfs the same workers gave up to 143,000.
