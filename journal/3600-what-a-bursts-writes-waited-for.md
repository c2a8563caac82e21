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

## What they gain

The probe 52724bc1 has all these changes and the servers' new reserve for bursts, but not yet [the Put in one round](3580-a-put-waits-for-one-sync.md). It ran twice on the same kind of VM, with `--duration 3 --samples 20000 --max-age-duration 20`.
The first column is the one run above, and not taken in turns with them. That VM's disk stalls by itself in about half of all windows. So the waits say more than the tails, and **the changes were not timed one by one.**

| | before | after |
|---|--:|--:|
| main: seconds of waits for the pace; space; the log | 1.15; 0.10; 0.16 | 0; 0; 0 and 0; 0.01; 0 |
| … p99.9 of reads; writes, ms | 70; 355 | 7; 12 and 7; 12 |
| provider: those waits | 0.17; 1.53; 0.71 in 42 s | 0; 0.28; 0.03 and 0; 0.31; 0.01 in 24 s |
| … p99.9 | 15; 462 | 14; 114 and 17; 84 |
| the busiest volume's longest census there, ms | 74 | 32 and 27 |
| one volume, 4 KiB writes a second | 16,900 | 23,800 and 22,100 |
| … 32 KiB writes, MB/s | 187 | 191 and 197 |

The census also gains from a host that works out its next catalog itself. In memory, the decoding alone took it from 26 to 19 ms, and from 53 to 40 ms in a more scattered index.
No volume that is large enough for a spread census was timed. The wait of a first fill is shown by a test of the manager's decisions, and was not timed on real processes.

One volume's writes now wait for nothing but their own round trips: 64 requests in 2.5 ms, and 2 MiB in 10 ms. With the disks in memory, that volume takes 30,000 to 35,000 small writes a second and about 300 MB/s, though its quota is only 1.4 times its data.
What was left under the provider's load is [one long burst](3601-room-for-a-burst-that-the-cleaner-cannot-match.md).

## Reads behind writes

A connection is not read while it has 1,024 requests, or its volume's share of the gateway's memory, in progress. At the busiest volume's peak that takes a stall of about 0.2 s. One earlier run shows it: its writes took 311 ms, its reads 87, and even its flushes, which ask no server, 83.
In the runs above, the reads that were slow inside the volume account for the whole tail: of 24,000, about 160 took 8 ms or more there, and the slowest 19 and 22. So none of it was a wait behind writes. [On a slow machine](3601-room-for-a-burst-that-the-cleaner-cannot-match.md#on-a-slow-machine) most of it is.
A client with a bounded queue still cannot send a read while waiting writes fill that queue, and only the end of those waits helps it.

## What gained nothing

| tried | result |
|---|---|
| No gentle cleaning, with the next two rows | The main load's p99.9 was 10; 13 and 26; 109 ms, against 7; 12. It stays. |
| Packs at a guest's priority while the log fills fast | Their p99 was 25 to 33 ms, against 30. The log's waits did not fall. |
| Gathered segments of at most three parts | 190 and 199 MB/s, for an eighth more CPU. |
| Entries of 8, 16 or 32 blocks, not 256 | 22,000, 25,000 and 29,000 writes a second against 26,000, on a busy machine: noise. They leave in one turn, and so come back together. |
| Sending half of a turn's writes ahead, as is done for reads | 24,500 and 20,600, against 23,800 and 22,100. |
| A larger log for a busy volume | Not built. The benchmark's small disks give 16 logs 1.2 MB each, and have 2 MB left beyond what is kept for new ones. A disk of terabytes gives each 64 MiB. |

## Wrong guesses

- **That the cleaner set one volume's rate.** Its writes waited for 1% of the time.
- **That a p99.9 of 48 ms in a smaller benchmark was the holder's.** No write took 8 ms there. With fewer than 16 volumes the benchmark has several TCP connections to each, and the slow writes were at hot addresses. They probably wait for the gateway's proof that another connection's client is still there, and so for a delayed acknowledgement.
