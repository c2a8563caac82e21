# Where the spare space goes

After [journal 1675](1675-where-the-main-loads-cpu-goes.md), the cleaner's copies were the root of the worst gaps to 1c2f3c5. Six small changes took 64 KiB writes from 0.51 of it to 0.63,
and the main load's I/Os for each CPU-second from 0.93 to about 0.96, which is within the noise. **The targets of 1.5 and 3, and those for the tails, are still missed by far.**

## The roofline

Each server has 2,743 MiB. A MiB on each is one part for each of the 16 volumes.

| | MiB | |
|---|--:|--:|
| live data | 2,048 | 74.7% |
| garbage and the index, when a cleaning begins | 329 | 12.0% |
| proof pages | 157 | 5.7% |
| free within the quotas: for the next copies, the guest's writes meanwhile, and the reserves | 103 | 3.8% |
| the journal, which had 120 | 72 | 2.6% |
| the closers' reserve, and what is not given out | 34 | 1.2% |

A model of the greedy cleaner gives these copies for each of the guest's blocks. Under the main load we counted 1.9 to 2.1.

| parts of garbage | uniform, mixed sizes | uniform, 64 KiB | the main load |
|---|--:|--:|--:|
| 250 | 2.75 | 2.43 | 2.39 |
| **325** | 2.16 | 1.93 | 1.89 |
| 695, which is all the spare space | 0.94 | 0.92 | 0.93 |

**64 KiB writes seem bound by the one disk:** both engines move 1.7 GB/s through it. With no log, no proofs and all spare space as garbage, a byte would cost 3.8, for 450 MB/s, or 1.6 times 1c2f3c5.
It costs 9.9, which is 39% of that roofline. So at this fill the target lies at the very limit of a store that frees whole parts.

The main load's profile is still flat. On a busy machine, with the disks in memory, the kernel had 35%, BLAKE3 8%, the allocator 5%, TLS 5%, and no crate of ours 4%. A store that never copied would save 42%, and the target needs 67%.

## What each change gained by itself

Settings were switched on a running cluster, in rows of 5 to 12 s, on the branches `speed-first-try`, `speed-knobs-3` and `speed-knobs-4`. The last also has the model. The disk's speed varied twofold between rows, so counts are worth more than rates.

| | without | with |
|---|--:|--:|
| **Small writes that fill a part together skip the log.** Bytes written for a byte of 64 KiB writes | 7.0, 6.6 | 5.7, 5.7 |
| … MB/s | 192, 229 | 213, 241 |
| … p99.9, ms | 156, 170 | 87, 89 |
| **Gentle cleaning:** one batch and four reads at once, not two and 64. p99.9 of reads; writes, ms | 16; 20 and 18; 20 | 7.1; 11 and 9.1; 14 |
| … I/Os for each CPU-second | 1,222, 1,202 | 1,285, 1,197 |
| **No idle commit after a cleaning.** Commits a second | 13.4 | 9.8 |
| … I/Os for each CPU-second | 1,297, 1,311 | 1,358, 1,350 |
| **Less room for a slow guest:** timed at 0.45 of the copies, and kept at 0.5. Free parts | 114 | 104 |
| **A smaller journal, and 15/16 of the spare given out.** Quota, parts (the first is from journal 1670) | 2,435 | 2,480 |

The last has a price. Logs are a little over half as large, so packs have 5 parts and not 9, and a disk above 0.9 GiB has room for fewer logs. The first form of it, with 31/32, gave 0.91, 0.94 and 1.03 of 1c2f3c5's I/Os for each CPU-second.

**The manager wins back what exceeds one fair share, and no longer three.** Four volumes that were filled together had quotas of 2,286 to 2,513 parts, and the busiest had the least.
With 16 volumes the quotas were even without the change, so it gains nothing in the benchmark. It makes cleanings for the manager more frequent, which was not measured.

These changes moved the cleanings of `only_new_blocks_fail_in_a_full_volume_until_a_trim`, which then failed. The bound on the index's growth gave each extent a new page, and had crossed into a second part.
Extents of one leaf now share their pages in that bound. The test is as it was.

## What failed

| timed | |
|---|---|
| copies in segments of 4 parts, with two reads at once | tails of 7.6; 11.5 ms against 9.1; 14, for a tenth more CPU |
| disk writes of one or two slots, with a bulk lane of 64 or 128 KiB; links that send 48 or 288 KiB in a turn; no checks on the server's loop | nothing beyond the noise |
| four gateway workers, not eight | the main load is the same. Small reads take a quarter less CPU, at 0.96 of the rate |
| a guest's room of a third of the copies | writes' p99.9 of 40 ms |

| modelled | copies under the main load, against 2.39: at first; after ten minutes |
|---|--:|
| parts of 32 rows, with half the proof pages | 2.36; 2.42 |
| parts of 8 rows | 3.42; 3.23 |
| victims by age | 2.33; 2.21 |
| that, with hot and cold blocks apart. Uniform loads copy 11 to 13% more | 2.38; 2.02 |
| spare space by the root of the rate of writing | 1.82; 1.97 |

The last is the best that is left. It was not built, because a quota falls only by a hasty cleaning to the least size and a new log, which every shift of the load would then bring.

## In turns

```sh
stonework-lab bench --binary PATH --fill 84 --rate 5000 --duration 12 --age 2 --max-age-duration SECONDS --rows ROWS
```

The second engine aged for 100 s, which is 1.6 to 1.8 passes, and 1c2f3c5 for 10 s. No run had an error. The host took 75 s of CPU from the last run of c7969a9f, and at most 2.1 s from any other.

| | 1c2f3c5 | this build |
|---|--:|--:|
| **fdf41da2, before the changes.** 4 KiB writes, thousands a second | 9.2, 9.8, 8.4 | 17, 25, 18 |
| 4 KiB reads | 30, 27, 30 | 94, 99, 89 |
| the main load, I/Os for each CPU-second | 1,366, 1,399, 1,393 | 1,267, 1,249, 1,293 |
| … p99.9 of reads, ms | 5.9, 5.6, 6.0 | 14, 14, 13 |
| … of writes | 9.4, 16, 15 | 16, 52, 15 |
| **8ee35916, with all rows.** 4 KiB writes | 9.8, 8.1, 9.0 | 23, 23, 20 |
| 4 KiB reads | 35, 29, 37 | 92, 94, 93 |
| a lone write, median, ms | 1.22, 1.47, 1.22 | 0.69, 0.69, 0.69 |
| 64 KiB writes, MB/s | 261, 279, 299 | 169, 175, 183 |
| 1 MiB writes to empty volumes | 394, 427, 453 | 928, 959, 918 |
| … over aged data | 488, 526, 559 | 678, 664, 640 |
| 1 MiB reads of fresh data | 1,353, 1,472, 1,533 | 2,726, 2,871, 2,969 |
| … of aged data | 1,519, 1,443, 1,519 | 968, 1,009, 1,086 |
| the main load, I/Os for each CPU-second | 1,333, 1,370, 1,477 | 1,359, 1,400, 1,338 |
| … p99.9 of reads, ms | 5.7, 5.5, 5.8 | 143, 11, 7.5 |
| … of writes | 16, 15, 17 | 166, 47, 14 |
| **c7969a9f, with later fixes of snapshots.** 4 KiB writes | 8.4, 9.1, 9.2 | 27, 16, 19 |
| 4 KiB reads | 25, 27, 28 | 93, 82, 80 |
| the main load, I/Os for each CPU-second | 1,306, 1,298, 1,362 | 1,313, 1,192, 1,161 |
| … p99.9 of reads, ms | 41, 8.4, 12 | 7.8, 39, 14 |
| … of writes | 56, 21, 39 | 13, 75, 32 |

**The shorter tails of gentle cleaning show in only two of these six runs,** and the writes' median tail is worse than before. The cause of the long ones is not known.
Slow spells of the disk would explain them, since 1c2f3c5 has them too. The smaller logs, which fill sooner in such a spell, have not been ruled out.

## Wrong guesses

- **That uneven quotas explained the benchmark's copies.** They did so only with four volumes.
- **That more room for garbage would save a tenth of the CPU.** It saved less than the noise.
- **That keeping hot blocks apart would save two fifths of the copies.** By itself it saves at most 3% in the model.
