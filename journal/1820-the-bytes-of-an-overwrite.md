# The bytes of an overwrite

[Journal 1760](1760-where-the-spare-space-goes.md) left 64 KiB random writes at 0.63 of 1c2f3c5, and aged reads at 0.66. This entry counts where the bytes go, and tries four changes.
**None of them is in the product, and all the targets for writes and aged reads stay missed.** Two save bytes but gained no rate. Two save requests, and have not had all their tests.

## The account

Bytes for each of the guest's, in three runs on a quiet machine, with 16 volumes at a fill of 84. The rows took 3 s, after only 0.55 passes of ageing. So they show fewer copies than a cluster of four volumes did after two passes: 2.7 to 3.0 for 4 KiB writes, and 2.2 to 2.3 for 64 KiB.

| | 4 KiB writes | 64 KiB writes |
|---|--:|--:|
| copied by the cleaner | 2.64, 2.23, 2.58 | 1.89, 1.82, 1.85 |
| put into segments: the guest's blocks, the copies and the index | 3.77, 3.38, 3.65 | 3.07, 2.81, 2.86 |
| logged | 1.00 | 0.50, 0.63, 0.62 |
| written to disk, which is about 1.6 for a byte put and 2 for a byte logged | 8.6, 8.0, 8.3 | 6.2, 6.0, 6.2 |
| read from disk, with the proofs and the dead rows between live ones | 3.8, 3.3, 3.7 | 2.7, 2.6, 2.7 |
| network | 10.9, 9.7, 10.5 | 7.8, 7.5, 7.7 |

Of the 8.8 disk bytes of a 64 KiB write, **the cleaner has 5.6,** the guest's own blocks 1.6, and the log 1.2. The index is lost in the noise.
1c2f3c5 takes 6.0, so 1.5 times its rate on the same disk allows 4.0. That means no log, and at most 0.8 copies.

## Fewer bytes, but no more writes

The settings and the model are on the branch `writes-lost-settings`. The disk's speed varied threefold within each run, so only the counts are firm.

| | without | with |
|---|--:|--:|
| **Cleanings of half the size,** which leave 40 more parts for garbage. Copies under mixed overwrites, one run | 2.37 | 2.12 |
| … together with both changes of the next section: copies of 4 KiB writes | 2.64, 2.23, 2.58 | 2.08, 1.79, 2.05 |
| … their MB/s | 57, 81, 100 | 54, 58, 62 |
| … MB/s of 1 MiB writes to empty volumes | 650, 699, 637 | 513, 515, 486 |
| **Waiting for a whole part,** if the guest has that much in flight, so that nothing is logged. Network bytes of 64 KiB writes | 7.0, 7.1, 6.9 | 5.4, 5.5, 5.6 |
| … bytes written to disk | 5.8, 5.9, 5.7 | 4.2, 4.4, 4.3 |
| … MB/s | 249, 232, 230 | 204, 126, 225 |
| … MB/s in the disk's slow spells, with cleanings of the usual size | 77, 72, 73 | 106, 78, 78 |

Smaller cleanings also bring 1.6 to 1.9 times the commits, each of which passes the manager. Waiting probably loses on a fast disk because a Put and its notice take three syncs in a row, and an Append one.

## Cleaning by address

The cleaner sorts each batch of 4 MiB by address, but fills the batches in the order of the segments. So neighbours seldom meet again. The branch `writes` has two changes.
They were counted on four volumes with the disks in memory, after two passes of ageing.

| | Gets for an aged MiB | copies |
|---|--:|--:|
| as released | 69, 70 | 2.50, 2.36 |
| a cleaning copies its victims in the order of their median addresses | 60, 59 | 2.46, 2.44 |
| that, and it takes the victims nearest to the emptiest one, out of four times as many | 52 | 2.43 |

Their gain in MB/s was timed only after 0.55 passes, and together with the smaller cleanings: 1,528, 1,546 and 1,423 against 1,424, 1,442 and 1,417.
They look worth having. They have not run on real processes with full disks, which every change of the cleaner must.

## Modelled

| | copies: mixed sizes; steady 64 KiB; the main load | Gets for an aged MiB |
|---|--:|--:|
| as released | 2.27; 1.40; 2.09 | 69 |
| extents packed into parts without cutting them | 2.34; 1.38; 2.12 | 86 |
| parts of 32 rows, with half the proof pages | 2.36; 1.81; 2.21 | 61 |
| uncut extents, and victims by age | 2.39; 1.40; 1.93 | 87 |
| uncut extents, and parts of 8 rows | 3.14; 0.90; 2.50 | 89 |
| uncut extents, and proofs that take no room | 1.56; 0.90; 1.45 | 87 |
| uncut extents, parts of 4 rows, and proofs in 43% of their present room | 1.08; 0; 0.85 | 112 |

**While each part has a proof page, 16 rows are the best of these sizes for mixed loads. Only small parts with packed proofs come near the target.** They need another layout of the store, and it is not shown that their proofs fit that room.
[Journal 1940](1940-small-parts-halve-the-copies-and-lose.md) builds them. A build with 32 rows, on the branch `writes-lost-32-rows`, lost its NBD connection while the volumes were filled, and was not debugged. So that size rests on the model alone.

## Wrong guesses

- **That the index and the commits took many of the bytes.**
- **That whole extents in a part would die together, and save copies.** Packing them gives up the order of addresses, which is worth more.
- **That a fifth fewer bytes would give a fifth more writes.** So the disk's bandwidth is not the only limit, as journal 1760 supposed.
