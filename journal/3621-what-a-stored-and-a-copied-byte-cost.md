# What a stored and a copied byte cost

## The problem

The main load did 0.93 times the last release's I/Os for each CPU-second, although loans had cut the cleaner's copies. We suspected that packs and cleanings repeat work on each byte.
The figures are from an EPYC VM with AVX-512 and VAES, whose memory and disk others kept busy.

## The count

These are the bytes that each step handles for one byte of a guest's block, at 4+2.

| | a log entry | a pack, or a large write | a copy | a read |
|---|--:|--:|--:|--:|
| hashed, on the host; on servers | 2; 2 | 1.5; 1.5 | 2.5; 1.5 | 1; 0 |
| fingerprinted, on both | 3 | 2.5 | 3.5 | 1 |
| XTS | 1 | 1 | 0 | 1 |
| AES-GCM, on both ends | 4 | 3 | 5 | 2 |
| CRC | 2 | 1.5 | 2.5 | 1 |
| sent | 2 | 1.5 | 2.5 | 1 |
| the roofline of those, in CPU-seconds a GB | 2.0 | 1.6 | 2.2 | 0.8 |
| measured, for a stream of 1 MiB requests | | 5.9 to 6.6 | | 2.7 to 2.9 |

The roofline takes 0.2 for a hash, 0.07 for a fingerprint, 0.06 for XTS, 0.1 for GCM, 0.025 for a CRC and 0.25 for the two copies of a socket.

**Most of the suspected repeats were not there.** A cleaning copies ciphertext. It asks only for live leaves, with one Get and one proof for each column of a part, which came to 38 to 58 KB a Get. Leaves and trees are hashed 16 side by side.
Each remaining hash is some party's own check, but for one: a copy's data leaves are hashed when they are read, and again when they are sealed.

In the main load's profile, hashes take 5.4%, copying and zeroing 3.8%, Ed25519 about 2.5% and XTS about 1%. **So no work on the bytes can give the main load more than about a tenth.**
The rest of a stream's cost is the kernel's, the wake-ups between threads, and misses of the cache, and no one function has 5% of it.

## What changed

| change | its own gain |
|---|---|
| **A cleaning host applies its own change to the catalog nodes in its cache.** Each census reads the catalog from end to end, and fetched each changed node after the last. A node is named by its hash, so a wrong guess does no harm. | Fetches of nodes for each commit fell from 23 to 3.2 under random overwrites, and from 12 to 1.4 under the main load. They had been a seventh and a twentieth as many as the Gets, and each was a round trip in the cleaner's cycle. |
| **The cipher writes straight into a segment's columns.** | The sealer's CPU-seconds for a GB of an encrypted stream fell from 0.65, 0.66, 0.67 to 0.59, 0.60, 0.60, 0.59, 0.62. A plain one takes 0.53 to 0.58. |

Neither gain is large enough to show in the main load's CPU, and we claim none there.

## What was reckoned, and not built

| | its share of the main load's CPU | why not |
|---|--:|---|
| Keeping the hashes of a copy's leaves | 0.3% | They would have to pass through the index. |
| Hashing the six fragments' lists side by side | 0.4% | It needs our own BLAKE3 tree. A member has only one fragment. |
| BLAKE3's portable form for short inputs | 0.5% | It should be quicker only on processors whose vector instructions take two cycles. |
| One Get for several parts of a segment | 1% | It changes the protocol, and the disk would read as often. |

## The price of encryption

One volume of each kind took turns five times in one cluster on 12 cores, with 1 MiB requests at a depth of 8, for 2 s each. This is the test build.

| median (range) | plain | encrypted |
|---|--:|--:|
| reads, MB/s | 1,664 (1,538–1,717) | 1,611 (1,577–1,709) |
| … the gateway's CPU-seconds a GB | 1.30 (1.29–1.38) | 1.50 (1.45–1.59) |
| writes, MB/s | 642 (631–756) | 683 (594–848) |
| … the gateway's CPU-seconds a GB | 2.78 (2.68–2.81) | 2.69 (2.62–2.89) |

So a stream of reads loses 3%, and one of writes nothing that shows.
