# What a write and a small read cost

## The question

A write of 32 to 256 KiB is stored twice, in the log and then in a pack. The fence check is over a third of a small read. What would it gain to change either?

## The counts

These are 52a551d7's own counters, on six servers at 4+2 with room to spare, so the cleaner is left out. Each row is two seconds of `stonework-lab nbd-load` with that size and depth.
The machine was overloaded, so the CPU's figures are about twice a quiet one's, and only their ratios mean anything.

| random writes, on one volume | logged | network bytes for a byte | disk bytes | Appends; Puts for a write | disk writes | syncs in a row | signatures made; checked | packets |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 4 KiB, alone | all | 3.8 | 6 to 13 | 6.0; 0.02 | 6.1 | 1 | 0.02; 0.02 | 15 |
| 16 KiB | all | 4.2 | 4 to 8 | 6.2; 0.15 | 6.5 | 1 | 0.15; 0.12 | 17 |
| 32 KiB | all | 3.7 | 4.3 | 6.2; 0.20 | 6.8 | 1 | 0.20; 0.17 | 17 |
| 64 KiB | all | 3.6 | 3.9 | 6.4; 0.39 | 7.6 | 1 | 0.39; 0.33 | 22 |
| 128 KiB | all | 3.6 | 3.7 | 6.8; 0.78 | 9.1 | 1 | 0.78; 0.65 | 29 |
| 256 KiB | none | 1.6 | 1.8 | 6.0; 6.0 | 19 | 3 | 6; 5 | 46 |
| 32 KiB at depth 16 | 0.70 | 3.2 | 3.4 | 1.5; 0.36 | 2.2 | 1 or 3 | 0.36; 0.30 | 7.2 |
| 32 KiB at depth 64 | 0.37 | 2.6 | 2.7 | 0.67; 0.24 | 1.1 | 1 or 3 | 0.24; 0.20 | 5.1 |
| 64 KiB at depth 4 | 0.92 | 3.7 | 3.9 | 4.0; 0.52 | 5.2 | 1 or 3 | 0.52; 0.43 | 18 |
| 64 KiB at depth 16 | 0.48 | 2.7 | 2.8 | 2.2; 0.65 | 3.4 | 1 or 3 | 0.65; 0.54 | 12 |
| **the roofline: stored once** | none | **1.5** | **1.6** | | | 2 | | |

The signatures and the syncs follow from the code. The first two rows' disk bytes were measured at the higher figure, while the journals were still growing, and the lower one is by the code.

| for each request | Gets | Confirms | Appends | packets | bytes that are logged |
|---|--:|--:|--:|--:|--:|
| 4 KiB reads, alone | 1.07 | 3.0 | | 10.2 | |
| … at 2,000 a second | 1.09 | 2.6 | | 9.6 | |
| … at depth 32 | 1.07 | 0.29 | | 1.6 | |
| the main load at 2,000, on four volumes | 0.41 | 0.45 | 1.7 | 6.8 | 94% |
| a provider's at 1,000 | 0.80 | 0.56 | 1.7 | 9.2 | 72% |
| **the roofline** of a lone read: 2f+1 members must hear of it | 1 | **2** | | 6 and their acknowledgements | |

## What they show

**A round costs more than the bytes that it saves.** Wake-ups are the first two lines of every profile, at 22% together.

| all stored once | CPU for 256 KiB, ms |
|---|--:|
| in segments of one part: 256 KiB writes on four volumes | 5.7, 6.0, 5.9 |
| … eight of them at once on one volume | 4.1 |
| in segments of four parts: 1 MiB writes | 2.4 |
| *for comparison,* 64 KiB writes at depth 4, nearly all stored twice | 5.7 |

So a segment and its notice have a fixed cost of about three times what one part's bytes cost. Storing a single part once saves 55% of its bytes, and no CPU. Only segments of several parts save both.

## The designs

| design | judgement |
|---|---|
| A write below 256 KiB gets a part of its own | Not built. The part takes a whole slot, so the cleaner soon copies it, which costs more than the log did. A lone write would also wait for three syncs in place of one. |
| … and the rest of that part is filled with logged blocks that wait for a pack | Not built. It wastes no space and needs no change of protocol, but pays a segment's fixed cost for each write. |
| Members keep logged fragments as the segment's columns | Not built. An entry is coded 3+3, since two quorums share only three correct members. To keep that would take a third more space for good, and a log's members need not be a group's. |
| A Put with one sync | It is the store's matter, and changes no byte: it shortens every direct write, and lowers the fixed cost. |
| **A busy volume gathers its writes into larger segments** | The only one that saves both bytes and rounds. It makes writes wait, so it must not touch a guest that could be served at once. |

None of these can give the main or a provider's load much. Their busiest volume writes a part in about 16 ms on average, which no write may wait for.
Confirms are a sixth of those loads' messages, and a read's own Gets can stand in for some.
