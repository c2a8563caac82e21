# Copies at a steady state

## A wrong figure first

The main load seemed to settle at 0.7 copies for a block, where a simulator of the same quotas gave 1.3. That simulator had been within 5% of the last release, so we looked for the cause.
Our script called `nbd-load` once for each minute, always with its default seed. So each minute overwrote just what the last had written, and whole parts died. [Journal 3361](3361-spare-space-is-lent-by-copies.md)'s script did the same. Here each call has a seed of its own.

## On real processes

Six servers at 4+2 lay in memory, on disks of twice the data, on a busy machine. These are counts, from one run each, of the test build of f8b6fd9e. The copies are the gateway's count, and leave out the index.

| | copies for a block | disk bytes for a byte | target |
|---|--:|--:|--:|
| one of 16 volumes of 512 MiB, 16 KiB writes, for each 30 s | 0.95, 0.51, 0.46, 0.38 | 4.93, 4.32, 4.27, 4.19 | 4.5 bytes: met |
| all 16, the main load at 3,500, for each 55 s | 1.52, 1.43, 1.42, 1.44, 1.34, 1.38 | 5.8 at the end | 1.2 copies: **missed** |
| … on disks of 2.04 times the data | 1.28, 1.26, 1.25, 1.21, 1.23, 1.27, 1.26, 1.25 | 5.5 | |
| one volume of 9.4 GiB, overwritten 1.5 times at random, for each minute | 0.32, 1.49, 1.63, 1.68, 1.77, 1.78, 1.82 | 6.4 at the end | |

- The volumes had been overwritten about half a time. Disks of twice the data give quotas of 1.19 times the data, and the target was reckoned from 1.85 copies at 1.21 times, which the third row has. The last release made 2.18 copies on disks of twice the data, in volumes of 256 MiB.
- The machine could not keep the hottest volume's rate in the first three figures of the second row, or in the third row, so the load was less skewed there.
- **The large volume made 0.16 fetches for a copy,** and 0.18 under 4 KiB writes, against a target of 1.5. That counts every Get, of data too, and every node. It is too small to reserve memory for its census, so larger ones rest on [the scale model](3382-a-census-in-step-with-its-volume.md).

## The sharing is at its optimum

In the simulator, copies are about 0.315 divided by the spare share of a quota. The best division among the main load's volumes then gives 1.37 at a mean of 1.19, which is what we measured. So only more space, or a better cleaner, can give 1.2.
These are the simulator's copies for the mix in one volume of 512 MiB, whose cleanings take a sixteenth of its spare space.

| in a quota of so many times the data | 1.17 | 1.35 |
|---|--:|--:|
| as built | 1.90 | 0.95 |
| victims by the square of their garbage, and by their age | 1.92 | 0.96 |
| by the mean age of their blocks; by the youngest's | 1.94; 1.89 | 0.97; 0.93 |
| no preference for neighbours | 1.99 | 0.94 |
| copies sorted into four ages | 1.96 | 0.97 |
| packs twice as large | 1.92 | 0.92 |
| an index reserve of only what a commit takes | 1.88 | 0.93 |
| cleanings of a third the size | 1.91 | 0.89 |
| packs that part lately written blocks from the rest | 1.86 | 0.87 |

No choice of victims gains 2%. What is left is space: each hundredth of the disk is worth about 6% of the copies. The proofs take 5.9% of it, the journal of a small disk 4.2%, and the closers' reserve 1%.

## 256 volumes

**The target of 0.6 is not shown on real processes.** The memory held only volumes of 32 MiB. Each had a quota of 44 MiB, of which 9 stayed free for its reserves and its cleanings, and a provider's load made 2.7 copies in its first minute. We stopped that run.
These are the simulator's copies for a provider's load, in which one of 256 volumes makes a third of the writes. No quota is below 1.11 times its data.

| volumes of; the mean quota | shared by data | the best division, up to 1.85 times the data | … with no bound |
|---|--:|--:|--:|
| 512 MiB; 1.19 | 1.39 | 0.70 | 0.65 |
| 512 MiB; 1.21 | 1.24 | 0.63 | 0.57 |
| 8 GiB; 1.19 | 1.14 | 0.58 | 0.53 |
| 8 GiB; 1.21 | 1.02 | 0.52 | 0.47 |

So the present policy could reach it with volumes of some GiB, if its division is as good among 256 as among 16. That takes 4 TiB of disk to see.
