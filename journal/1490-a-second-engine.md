# 1490: A second engine

## The problem, and how we knew

- **It does not converge.** Five rounds of fixes began with 70 bugs and ended with 84 known issues, 24 of them the price of another fix. The protocol grew by a third. Sixty come from two things: mutable blocks that peers repair while their group changes, and the slot store on full disks.
- **It is at its own limit.** A small write costs ten disk operations and 24 messages, and a small read four disk reads. Vitastor reads three times as fast.
- **It blocks what users ask for first:** snapshots and clones. Wide codes save almost nothing at 4 KiB.

## The options

| option | verdict |
|---|---|
| Cut down today's rules | Tried (journal 0078), and the crate did not shrink. It keeps the disk costs, and gives no snapshots. |
| A log on top of today's registers | It keeps every known issue, and adds a cleaner. Not built. |
| Holders free space by manifests that a quorum certifies; snapshots as layers | It needs no manager to reclaim space. But it makes a second authority over deletion: a review and a model each found 12 flaws, many of them there. A cold read through 63 layers took 19 to 64 index reads. |
| **Only the manager's record frees space; snapshots as pins** | Chosen. The model found 14 flaws in its first wording, and none in 17 million runs of the mended one. The price: no space comes back while no manager runs. |

## The design

**Mutable state is small and short-lived, and is never repaired, only retired. All else is immutable, and checks itself. No host deletes anything.** Writes go to a quorum log, are packed into
immutable segments, and are committed by a record that the manager signs. [PROTOCOL](../docs/PROTOCOL.md) has the rules. They were first written as an executable model, with symbolic cryptography,
and two throw-away prototypes measured the steady state. Neither is in this repository. The figures below are theirs.

## What the prototypes measured

8 GiB in 16 volumes on 16 GiB of disk at 4+2, aged by up to one pass of random writes; 16 cores and one virtual disk; fio over NBD, 4 s a load. Medians of three runs in turns, with the range.
The machine's host took CPU time away in two of the three runs of 1c2f3c5, so **compare with its best run,** which agrees with three earlier ones. The prototypes keep their index in memory and have no recovery, which favours them.

| | 1c2f3c5, best (median) | whole segments | parts of 16 rows | parts of 4 rows |
|---|--:|--:|--:|--:|
| 4 KiB writes, thousands a second | 7.8 (6.0) | 19 (17 to 19) | 16 (16 to 17) | 11 (11 to 12) |
| 4 KiB reads, thousands a second | 29 (20) | 102 (84 to 105) | 98 (98 to 123) | 105 (82 to 112) |
| a lone write, ms | 1.2 (2.0) | 0.66 (0.61 to 0.68) | 0.75 (0.68 to 0.77) | 0.68 (0.57 to 0.70) |
| 64 KiB random writes, MB/s | 247 (205) | 165 (116 to 192) | 230 (124 to 234) | 137 (120 to 147) |
| 1 MiB writes over aged data, MB/s | 457 (313) | 354 (322 to 359) | 523 (491 to 536) | 498 (402 to 504) |
| 1 MiB reads of aged data, MB/s | 1,336 (1,280) | 622 (551 to 629) | 961 (786 to 1,048) | 761 (739 to 842) |
| small writes; reads, for each CPU-second | 2,350; 5,090 | 4,870; 12,000 | 4,530; 11,200 | 4,910; 11,300 |
| disk bytes for a byte: 4 KiB; 64 KiB writes | 32; 6.0 | 13; 12 | 9.9; 7.1 | 8.8; 4.4 |
| network bytes for a byte, the same | 3.0; 2.0 | 11; 11 | 9.3; 6.9 | 8.5; 4.4 |

On a machine with a faster disk, whole segments gave 5 to 8 times the small writes. So **we gain 2 to 3 times on small requests, and lose on network bytes and on aged sequential reads.**

Uniform overwrites at 4+2 are the worst case. A real trace cost 1.2 to 1.5 writes for each of the guest's at 15% garbage. By calculation, 8+2 and 16+4 take 1.33 times the data before garbage, where today's take 1.56 and 1.88.

Write amplification by the unit of freeing, simulated with greedy cleaning, at 15% garbage and in brackets at 33%:

| blocks in a unit | 4 | 16 | 64 | 1,024 |
|---|--:|--:|--:|--:|
| uniform 4 KiB | 2.0 (1.3) | 3.0 (1.6) | 3.4 (1.7) | 3.6 (1.7) |
| uniform 64 KiB | 1.0 (1.0) | 1.0 (1.0) | 2.0 (1.3) | 3.5 (1.7) |
| a mix of sizes | 1.1 (1.0) | 1.6 (1.1) | 2.4 (1.4) | 3.5 (1.7) |

## Wrong guesses

- **That the log would make the main load several times cheaper.** That load is bytes and wake-ups. Even with almost no cleaning, it saved only a fifth to a quarter of the CPU, and the tails stayed long.
- **That the smallest unit of freeing is best.** It moves the fewest bytes, but scatters the free space, and single rows saturated the disk.
- **That space could be freed from the front of a few long runs.** On the real trace that cost 2.6 writes against 1.5.
- **That each server could set allowances by itself.** That wedged 1,699 of 2,000 simulated full clusters, with no liar.
- **That the full mark could be 93%.** Cleaning then costs ten writes for each of the guest's.
- **That a simple design needs no model.** Both wordings lost acknowledged writes.

## What gets worse

- Guests depend on a manager within the time that their spare quota lasts, and a restarted server needs one before it votes.
- A lost index page or log costs more than one block, so damage beyond the fault bound spreads further.
- A gateway needs more memory, and sends about three times the bytes under random overwrites.
- Liars in turn count together for as long as a log's entries matter, which is minutes.
