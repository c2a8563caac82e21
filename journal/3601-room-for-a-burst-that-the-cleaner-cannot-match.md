# Room for a burst that the cleaner cannot match

## The problem

[Once the pace and the log held nobody up](3600-what-a-bursts-writes-waited-for.md), the provider's writes still had a p99.9 of 84 and 114 ms. All their long waits were for space, in one burst of the busiest volume.

Its peaks write up to 640 parts a second, for up to a second or so. It kept room for 0.2 s of that, and the servers' reserve lent it about 300 parts more.
The cleaner then shares the disk with the burst. Copying a lot of 50 parts took up to 107 ms, and a commit gained about 55 parts in 70 to 170 ms. No cleaner on that disk matches such a burst, so the room must be there before it.

## The options

Two runs each, in turns, of the probe 52724bc1, which the branch `lost/tails-surge` keeps. The second column also had two switches that gained nothing by themselves.

| | room for 0.2 s | **for twice the longest burst, in every volume** |
|---|--:|--:|
| provider: seconds of waits for space | 0.28; 0.31 | 0.04; 0 |
| … the writes' p99.9, ms | 114; 84 | 26; 32 |
| … the parts that the busiest volume copied | 1,593; 1,571 | 2,215; 2,123 |
| … I/Os for each CPU-second | 887; 838 | 815; 710 |
| main: I/Os for each CPU-second | 1,269; 1,276 | 1,004; 901 |
| … the writes' p99.9 | 12; 12 | 19; 30 |

**That ends the waits, and costs too much.** Each volume took its first fill and its ageing for a burst, and kept up to a third of its spare space free for a minute afterwards. Free room holds no garbage, so all sixteen copied more.

## The choice

A volume keeps room for **what a second of its bursts writes beyond 64 MB/s,** or beyond twice its usual rate if that is more, and at most a third of its spare space. It does so only once it has had to clean.

- The busiest volume gets about the same room as in the second column. Its further copies there are about 2% of the load's CPU.
- The other fifteen, and all of the main load's, never write that fast, and keep what they did.
- A guest that stays fast gets none after a few seconds. The cleaner must keep up with it in any case, and does so best with the least free room.

The 64 MB/s are a constant, from this one disk. A faster cluster keeps some room that it does not need, and on a slower one a burst may still wait.

## On a slow machine

This narrower form was derived from the runs above, and **its own gain is not shown.** The probe 8e7a1e63, on the branch `lost/tails-probe`, ran with and without it, on two seeds. But that VM's host withheld CPU, the ageing ran at half its earlier rate, and the median Put with its notice took 19 to 51 ms, not 7.

| | without; with, seed 1 | without; with, seed 2 |
|---|--:|--:|
| CPU-seconds that the host withheld | 64; 131 | 61; 8 |
| seconds of waits for space and the pace | 3.3; 12.0 | 14.8; 3.5 |
| p99.9 of reads, ms | 241; 1,440 | 350; 277 |
| … of writes | 1,127; 1,710 | 2,019; 1,011 |

The runs follow the machine and not the switch. They do show two things that are open.

- **Where a commit takes half a second, writes still wait for it,** in quiet volumes too, which keep room for only 0.2 s of their guest's bursts. That room does not follow how long the commits take.
- **Reads then wait behind their connection's writes.** No read took more than 101 ms inside its volume, so at least two thirds of the reads' p99.9 was that wait.
