# What a burst's writes waited for

## The problem

After [the cleaner's pipeline](3381-the-cleaner-copies-while-it-commits.md), writes still had a p99.9 of hundreds of milliseconds under both loads. The counters named the pace, space and the log, but not why.
So a probe logged every wait, every Put and each phase of every commit, in one run of 0eda88a1 at full size, on an otherwise idle EPYC VM whose one disk is slow at times.

    stonework-lab bench --fill 84 --duration 4 --rate 5000 --samples 35000 --age 1 --max-age-duration 25 \
        --rows write-4k,write-64k,main,provider,one-volume

| | main, 34 s | provider, 42 s | 16 volumes, 64 KiB, 4 s | one volume, 32 KiB, 4 s |
|---|--:|--:|--:|--:|
| the writes' p99.9, ms | 355 | 462 | 245 | 55 |
| seconds that volumes waited for the pace | **1.15** | 0.17 | **7.2** | 0 |
| … for space | 0.10 | **1.53** | 0.53 | 0.05 |
| … for the log | 0.16 | **0.71** | 0.02 | 0 |
| the busiest volume's commits: the census, median and p99, ms | 24; 110 | 27; 74 | 44; 153 | 36; 70 |
| … the copies | 81; 212 | 34; 229 | 197; 256 | 53; 76 |
| … the medians of the packs, the index, the votes and the record, summed | 26 | 28 | 103 | 30 |

## The causes

- **The pace held back guests that had outrun nobody.** A guest counted as too fast once it had used a quarter of its share in each cleaning for two seconds. But that share is sized by what the guest writes, so a steady guest always does. The main load's longest wait, of 333 ms, began with 52 of the 60 parts of room
  that its volume wanted. The pace also spreads writes over as long as the last cleaning took, so one slow moment of the disk delayed the next cleaning's guest too.
- **Writes could not go round a full log.** Queued writes skipped the log only if no two overlapped, none cut a block and none was large, which a skewed load hardly ever allows. And data entries filled the log to its last KiB, so that no notice fitted.
- **A census took 250 ns for each step,** most of it in decoding numbers, and all of it within one commit. That grows with the volume: a second at 8 GiB.
- **One volume's rate was not set by the cleaner** but by latency. At a depth of 64, all its 4 KiB writes filled one part together, and so went to and fro in one Put and its notice, in 3.5 ms.

## What changed

| change | what it replaces |
|---|---|
| A guest is paced once it has **waited** in every cleaning for two seconds. | The guess from its share, which now only hurries a gentle cleaning. |
| **Any writes at hand can fill a part together.** A block that is written twice counts once, so the part has no padding. Small writes join large ones only if the log or the memory is full. Data entries leave a 32nd of the log to notices. | Three exceptions. |
| Writes of under 16 KiB that fill only one part are logged, if the log has room. | |
| A burst asks for a loan by the room that the guest may use, and from 16 MB/s on. | The free parts, which include all reserves, and 32 MB/s. |
| A census of over half a million steps begins when half of the victims are left, and is spread over their lots. It chooses twice as many, so it is no more frequent. | That held only from four million steps on, and a commit still walked that many. |
| Numbers of one or two bytes are decoded in line. | |
| A holder answers an urgent recall with a commit, even if it can return nothing. | A neighbour's wait of a second for a new log, [near the end of a first fill](3361-spare-space-is-lent-by-copies.md). |

Two tests of neighbours had got their holder to leave its log by that very flaw. Their holder is now paused until the manager demands the new log, and they assert what they did before.
