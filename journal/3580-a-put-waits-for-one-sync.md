# A Put waits for one sync

## The problem

A member wrote a Put's slots, waited, wrote the record that names them, and waited again. With its notice, a write that skips the log took three syncs in a row, where a logged one takes one.
That is why [storing shallow queues once lost](3443-a-deep-queues-writes-are-stored-once.md). A pack and a cleaning waited for both syncs too. The roofline is two: one round of the device for the Put, and one for the notice, which stays.

The order was there for a reason. If the record outlives a crash that tears the slot, the member lists a part that it lacks, and signs a receipt for it when the Put comes again.

## The options

| design | judgement |
|---|---|
| Slots are announced in a pool beforehand, and a Put writes only its slots | Not built. It saves the Put's frame as well. But a start must tell a new part from the slot's earlier one, which needs a nonce in the proof page. The Put is no longer ordered with the record that freed the same segment. And the pool holds promised slots, so a full disk must take them back. |
| The record goes beside the slots, and a start checks "the last" parts | Not built. Nothing bounds which those are, unless batches wait for slots. |
| **An announcement goes beside the slots, and the record follows in passing** | Built. A start checks exactly the announcements that no record has ended. It has the journal's order for free, and the slots' bytes are unchanged. |

The piece's own record needs no frame. It goes with the next one, which for a guest's write is its notice, or at the next tick. So a Put costs as many transfers as before.
All writes of parts take this way, and the old one is gone. A guest's column of up to four runs is now written with `O_DSYNC`, where it used to wait for a thread, and for the sync that was under way.

## Why a crash loses nothing

A receipt needs the slots and the announcement to be durable. After that:

| the journal has | a start |
|---|---|
| the piece's record | believes it, since it was appended after the slots were durable |
| only the announcement | syncs the slots' files, reads each part, and holds those whose name and checksums are right |
| neither | cannot happen. The journal's cleaner copies a live announcement, and the record that ends one is durable before its chunk is let go |

Before a receipt, a start may hold some of the parts. They were checked, and are whole. The sync is for a process that was killed while the device had its writes only in its cache.

The record is new, and release 0.2 would take it for rot. So the format is `parts-3`, and a start renames the marker of `parts-2`.

## What it gains

Random writes on one volume of 128 MiB with room to spare, on 12 quiet cores, while others used the same disk. The old build (0eda88a1) and the new took three turns of 0.8 s each. Every answer was right.

| | writes a second, before | after | CPU for each, µs, before | after |
|---|--:|--:|--:|--:|
| 256 KiB, alone | 293; 320; 247 | 307; 329; 280 | 4,527; 4,375; 4,860 | 4,771; 4,373; 4,505 |
| 256 KiB at depth 4 | 806; 716; 894 | 944; 1,169; 947 | 3,142; 2,861; 3,062 | 2,679; 2,456; 2,852 |
| 1 MiB, alone | 176; 153; 198 | 159; 176; 229 | 8,044; 7,923; 7,196 | 8,765; 7,881; 6,725 |
| 32 KiB at depth 64 | 7,869; 7,901; 7,169 | 8,751; 7,514; 7,831 | 373; 377; 376 | 349; 376; 376 |
| 64 KiB at depth 4, which is logged | 1,598; 1,730; 1,858 | 1,585; 1,862; 2,019 | 1,360; 1,135; 1,113 | 1,357; 1,128; 1,198 |

Only the second row is beyond the noise, at 17% by the medians. **It does not make a direct write as quick as a logged one.** A trace of one lone write of 256 KiB, whose median was 1.85 ms in that run, shows why:

| stage | µs, about |
|---|--:|
| the host receives, encrypts and seals | 350 |
| it sends six columns, and a member checks one and signs | 290 |
| the device takes six columns and six announcements, and syncs twelve files | 700 to 1,500 |
| the host checks the last receipt, and sends the notice | 130 |
| the notice's sync, and the answer | 400 to 600 |

All six servers share one disk here, which does one thing at a time. So the announcement's write and sync are beside the slot's only in the queue. With a disk for each server they overlap.

## Storing a shallow queue once still loses

We timed 3443's eager rule again with this Put, as bb4d03ff on the branch `lost/server-eager-with-one-sync`. It gathers the writes of any guest that keeps one part's worth in progress. Two clusters of that build took three turns of 1.2 s, on volumes of 64 MiB with room to spare.

| | writes a second, as shipped | eager | CPU for each, µs, as shipped | eager |
|---|--:|--:|--:|--:|
| 64 KiB at depth 4 | 1,716; 1,774; 1,694 | 1,236; 1,277; 1,288 | 1,470; 1,466; 1,469 | 1,488; 1,505; 1,488 |
| 32 KiB at depth 16 | 5,120; 4,936; 5,252 | 3,623; 3,730; 3,827 | 675; 659; 671 | 623; 613; 607 |
| 64 KiB at depth 16 | 3,837; 3,780; 3,771 | 2,927; 2,761; 2,645 | 1,051; 1,037; 1,000 | 873; 966; 900 |
| four volumes, 64 KiB at depth 4 | 4,271; 4,690; 4,617 | 4,021; 4,034; 4,088 | 1,135; 1,083; 1,102 | 1,032; 1,023; 980 |

One guest loses about 27% of its rate, where it lost 25 to 42%, and saves up to a tenth of the CPU. A guest of a fixed depth goes at the pace of its latency, and two rounds with signatures are longer than one without. So shallow queues stay in the log.

## Wrong guesses

- **That a record should end an announcement only if it has all its parts.** Of a torn column a start holds some. The announcement then stayed, and each start would have brought those back after they were freed. Any common part now ends it.
- **That a start only claims slots that are bare.** The test with noise for records found one that a dispute had already made ready.
- **That any story would catch a start which believes announcements.** The start's sample of 64 parts found the holes first, in a store that has only a few. The story now stalls those reads.

## Tests

`crates/store/src/tests/arrivals.rs`, and the random crashes against the model, which are unchanged. The simulator's real stores can stall their journals or their slots alone, and three stories catch `holds_unannounced_parts`, `forgets_arrivals` and `adopts_torn_parts`.
