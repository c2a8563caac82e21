# 0082. Small reads, memory, and a large server

The rates are from an 8-core VM whose one disk varies by a third from minute to minute, so only neighbouring runs can be compared. The data was 8 GiB at
85% full, aged for only 10 to 40 s.

## Small reads

**The problem.** Lived-in 4 KiB reads ran at 16,000 a second, for a target of 23,000. A profile was flat, with a third of the cores idle, so the disk set the pace.
A read asks m+f members and needs m ([0025](0025-whom-a-read-asks.md)), so a fifth of the disk's reads were spares. Nothing else is read: a slot has its version and its fragment together.

**The choice.** A client that has 16 reads in progress, and whose calls take 2 ms, asks only m members. It asks the rest once a member is late by one and a half usual calls. Every other read
keeps its spare, so light load and cached data are served as before.

| thousands a second (for each CPU-second), in turn | first round | second | the disk's reads for each |
|---|--:|--:|--:|
| before | 20.3 (4.2) | 21.3 (4.3) | 4.99 |
| with the digests of [0081](0081-a-digest-that-follows-each-commit.md) | 19.6 (4.0) | 23.0 (4.6) | 4.99 |
| and asking m | 24.5 (5.0) | 26.4 (5.1) | 4.04 to 4.09 |

Over all its runs, the old build's median was 21,800 of four (worst 20,300), and the new one's 29,500 of six (worst 24,500), at 5,600 for each CPU-second (worst 5,000).
The disk was faster in the later runs, so the table is the fairer comparison.
A cold fragment took 1.01 reads of the disk in every run, before and after, and 1.00 with a cache of 1/1,000. Ceph was not run on this VM.

**The price** is in the tail of a saturated cluster with a stalling server. With one server stopped for 100 ms in every 500, one run each gave 28,200 reads a second and a p99.9 of 9.7 ms
with the spare, and 36,100 and 15.6 ms without it. That is 2.2 and 4.6 times the median.

**Wrong guess.** We expected the comparisons' reading to have held small reads back. In these short runs, removing it changed nothing that we could see.

## Memory

**The problem.** Two estimates for a full server disagreed: 5.8 GB by the benchmark's `scale` row, and 4.0 GB by the store's example `full`. The row took the difference of two processes' sizes and
multiplied it by over 300. Two more runs of it gave 12 and 64 GB, so it measured what the allocator had kept after a replay. That figure is gone from the row.

An extent was in three ordered maps: the store's table, the store's notes and the member's own. Now it is in the table alone, with its summary. A cell's shape takes no entry of its own if it has
its extent's usual slots, for all blocks or for the written ones. Before, each cell with scattered writes took one, and the layers of a snapshot will consist of such cells.

| `--example full`, after a crash | | | for each further extent | 4.9 million |
|---|--:|--:|--:|--:|
| before ([0062](0062-a-journal-and-fixed-slots.md)) | | | 820 bytes | 4.0 GB |
| 32 cells | 250,000 in 235 MB | 750,000 in 571 MB | 670 bytes | 3.3 GB |
| 2 cells | 500,000 in 188 MB | 2.5 million in 669 MB | 240 bytes | 1.2 GB |

A server under load takes 0.3 GB more, so the target of 4 GB has a tenth to spare. That is room for only 1.7 million thin extents. Two thirds of a full extent are its cells, and
of a cell's 14 bytes 8 are the counters that catch lost writes. To go much lower, cold extents would have to leave memory.

## A large server

**The problem.** A server with 15.7 million fragments took scattered writes half as fast as one with 1.6 million. It does on a quiet machine too: 0.58, 0.51 and 0.49.

**The cause is not the size of the table.** Both servers wrote about 16,000 cells a second back to their slots, with 24 transfers in flight. In the small one, the journal holds a write for
many of its cells, so two writes shared each write-back. With a cache of 8 MiB, which leaves little to share, the two ran at 14,300 and 14,900.

**So the write-back's depth set the rate,** and the disk had room. A write-back that is about to hold up writers now keeps 64 transfers in flight. The disk had room for only 17.7 million
fragments, so the sizes and the cache are those of the benchmark times 0.56: `--rows scale --data 4608M --duration 15`.

| writes a second | 1.8 million fragments | 17.7 million | ratio | the larger starts in, s |
|---|--:|--:|--:|--:|
| 24 in flight, one run | 13,192 | 13,154 | 1.00 | 0.29 |
| 64 in flight, three runs | 30,928; 39,625; 34,854 | 23,564; 36,126; 38,863 | 0.76; 0.91; 1.12 | 0.17; 0.32; 0.18 |
| their median (and worst) | 34,854 (30,928) | 36,126 (23,564) | 0.91 (0.76) | 0.18 (0.32) |

The first row shows that the ratio alone says little. The runs that gave 0.5 had about twice the cache for the same data, and a cache as large as theirs was not tried again with 64.
With six servers on one disk, one run each gave 13,900 small writes a second with a p99.9 of 120 ms at 24, and 11,400 with 25 ms at 64. The disk was a quarter slower during the second, by its reads, so we cannot
say whether the rate changed. 30 million fragments have still not been measured with the slots.
