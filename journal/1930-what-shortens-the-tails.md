# What shortens the tails

[Journal 1830](1830-where-a-slow-request-waits.md) blamed the main load's slow requests on the cleaner's turns, on pacing, and on the disk's slow spells. This entry times the remedies.
**Three are in the product, and none keeps the bounds at 5,000 requests a second.**

## The method

The branches `tails-probe-2` and `tails-probe-3` have each remedy as a setting. Their `probe/run.py` runs the benchmark at a fill of 84 on a quiet machine, and changes the setting every second of the main load.
Each figure below has only 7 to 16 s behind it, in each of three runs. The first series was aged for 45 s. The second was aged for 20 s, and its disk had slow spells, above all in the first run.

## What each gained

These are the percentages of reads beyond 5 ms and of writes beyond 10 ms. The target is 0.1.

| first series | reads | writes |
|---|--:|--:|
| 11cc0c81, in runs of its own | 0.83, 0.82, 1.15 | 0.10, 0.20, 0.33 |
| with the bounded turn, cleaning by address and earlier cleaning | 0.50, 0.71, 0.53 | 0.24, 0.26, 0.16 |
| … and shorter steps in the index's walks and writes | 0.76, 0.49, 0.14 | 0.11, 0.22, 0.12 |
| … those, and no checks on a server's loop | 0.32, 0.27, 0.25 | 0.30, 0.21, 0.23 |
| … those, and copies in segments of 1 MiB, not 4 | 0.34, 0.34, 0.20 | 0.10, 0.62, 0.74 |
| … of 512 KiB | 0.18, 0.45, 0.09 | 0.15, 0.21, 0.12 |

| second series | reads | writes | cores |
|---|--:|--:|--:|
| without the bounded turn | 6.1, 2.2, 1.8 | 11, 2.6, 0.81 | 3.7, 3.8, 4.1 |
| **with it** | 3.6, 0.93, 0.73 | 6.0, 0.35, 0.20 | 3.7, 4.1, 3.8 |
| … and a Put's columns one after another | 2.2, 1.0, 0.71 | 2.3, 0.26, 0.23 | 3.8, 4.0, 4.0 |
| … and time slices of 0.1 ms for the event loops | 2.3, 1.1, 0.68 | 3.6, 0.64, 0.26 | 3.8, 4.0, 3.9 |
| … and `SCHED_BATCH` for the threads that seal and check | 2.1, 0.72, 0.58 | 4.0, 0.52, 0.26 | 3.7, 4.0, 3.8 |
| with it and the narrow window below, in other runs | 5.4, 0.99, 0.61 | 7.1, 0.47, 0.19 | 4.0, 3.9, 4.0 |
| … and pauses between all steps of a commit | 2.3, 0.76, 1.6 | 3.5, 0.30, 1.4 | 3.9, 4.2, 4.0 |
| … and both changes of scheduling, with copies in 512 KiB | 0.70, 0.50, 0.70 | 0.19, 0.22, 0.16 | 4.3, 4.3, 4.5 |

## Kept

- **The bounded turn.** The links' bulk lane moves about 64 KiB each way in a turn. That halves the slow reads, for no CPU beyond the noise.
- **Cleaning by address** ([journal 1820](1820-the-bytes-of-an-overwrite.md)). With the first series' three changes, aged reads rose from 1,144, 1,023 and 1,140 MB/s to 1,194, 1,278 and 1,218. By itself it added under 1% to the bytes of overwrites, in one run.
- **A gentle cleaning makes haste once its guest has used a quarter of its share.** The choice used to rest on the last cleaning alone. A hasty one is short, so its guest seemed slow, and outran the gentle one that followed.
  On two volumes in memory, at 2,200 requests a second on a very busy machine, 10, 4 and 5 of about 137 cleanings came to pace their guest. With the change, 2, 2 and 3 did, for the same bytes and CPU.

## Dropped

- **Earlier cleaning** (`tails-lost-earlier-cleaning`). Room that is kept free cannot hold garbage. The first series' three changes took 4 KiB writes from 149, 144 and 137 MB/s to 135, 135 and 120, and their disk bytes from 11.8 to 13.1.
  In one count on two volumes, this change by itself added 2.5% to those writes' bytes, and 3.6% to the main load's. So it is the likeliest cause, but is not shown to be the only one.
- **Small segments of copies** do the most for the tails, also in the disk's slow spells. But they take a tenth more CPU and up to eight times the catalog's lines, and still miss the bounds.
- **Shorter steps.** They took the p99 of a commit's long steps from 1.6 to 1.4 ms of CPU, which did not show in the tails.
- **Scheduling, the columns' order, and no checks on a server's loop** gained nothing beyond the noise.
- **A narrow window of reads,** of 2 MiB in place of 16 at each server. Beside 1 MiB reads flat out, a quiet volume's p99 fell from 43, 49 and 42 ms to 12.5, 11 and 7.5 for reads, and from 51, 54 and 37 to 26, 20 and 22 for writes.
  That still misses the bounds. And aged reads fell from 1,685, 1,529 and 1,544 MB/s to 1,272, 1,392 and 1,443, with a quarter more CPU for each.

## What is left

**The event loops wait for a core,** although only 4 of the 16 are busy. By `/proc/PID/schedstat`, the gateway's workers together wait 0.37 s in each second, and the servers' loops 0.25.
This VM's kernel is booted with `sched_vcpu_pack`, and so probably keeps threads on few cores on purpose. No other kernel was measured.

The rest is a sum of short waits. A read passes a worker twice and a server's loop twice. The p99 of a long turn is 1.8 ms in both, and that of the disk's reads is the same, in its good spells.
About once in a run, one turn of a worker also took 9 to 33 ms of CPU, for a reason that was not found.

## Wrong guesses

- **That the cleaner's own long steps make the slow reads,** and so that it needs a thread of its own. They are under a tenth of the workers' long turns.
- **That only a holder's first cleaning paces its guest.**
