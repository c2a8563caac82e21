# A server takes bulk data on its workers, and copies it no more

## The problem

P17 asks that one server take 2 GB/s, within 10% of a crash-only one. Its loop received, decrypted and copied every byte, which bounded it near 1.5 GB/s even with no disk and no checks. And [its profile](3421-where-a-servers-time-goes.md) had a few items that were plain waste.

## How we measured

The machine was so busy that two runs of one build differed by more than any change here. So the six servers of *one* cluster ran different variants, under the same load at the same moment. Equal variants then differed by up to 4% in 5 s.
The figures are hundredths of a CPU-second for one server.

| | the main load, 10 s | again | 64 KiB writes, 8 s |
|---|--:|--:|--:|
| what was kept | 249 | 259 | 326 |
| … with a lone write synced by a thread | 268 | | |
| … with only one check in a row on the loop | | 271 | |
| … with slots copied | | | 333 |
| … with all these, no loans and no spare buffers | 271 | | 347 |
| with bulk results delivered in batches of 128 KiB; 256 KiB | 255 | 255 | 328 |
| with frames held back while nobody waits for them | 255 | | |
| with one frame in flight | | 260 | 324 |
| with `O_DSYNC` on every write of slots | | 238 | |

The rows for a thread's sync and for held frames also had the batches.

## What was kept

| change | why | its own gain |
|---|---|---|
| **A lone write of slots syncs itself.** | A shared sync costs a thread's wake-up and a turn, and half of all were shared with nobody. | 5% of a server's time, and half its `fdatasync` calls. A kernel thread now does that sync, and is not counted. |
| **The loop does up to 200 µs of checks in a row.** | Handing a small column over costs about as much as checking it. | 4%, which is about the noise |
| **A worker borrows a link's read half once a read has filled the buffer.** | Input piles up only if the loop is behind. So a light load pays no wake-up, and each loan has at least 288 KiB to show for its two. | below |
| **Slots are written from the frame.** | A long frame now ends at a page's border, so its leaves are aligned. One `writev` puts the proof pages between them. A frame's buffer is also as long as the link's last from the start, where it used to grow and be copied. | 2% |
| **The loop watches the ring, and no eventfd.** | An eventfd stays readable, so each completion took a second `epoll_wait`. | 17,000 to 18,000 calls a second became 12,000 to 16,000, in different runs |
| **All trees of a column are hashed side by side.** | Their upper levels left most lanes empty. | not timed alone |
| **Ed25519 is aws-lc's.** | | not timed alone |

aws-lc takes a signature whose commitment has small order, which `verify_strict` refuses. In a rolling upgrade a liar could have made a certificate that only some nodes believe. So those points are refused by their encodings, and a test makes such a signature.

## What lost

The switches are in 2c44da09, on the branch `lost/server-batches`.

- **Batches of bulk results.** We guessed that each of the cleaner's reads cost a send of its own. Sends fell by 7% in one run and not at all in two. Other traffic shares those packets already.
- **Holding back frames that only free parts.** They nearly always ride with an Append anyway.
- **`O_DSYNC` on every write of slots** looks 8% cheaper, but only moves the syncs to kernel threads that the benchmark does not count. It also flushes once for each run of slots, where a piece has 2.5.
- **The journal's record beside the slot's write** would save a Put one round of the device. A start would have to verify the last parts, and could not tell which those are without a new record, a new format, and holding back the journal's cleaner. It was not built.

## Guests' Puts and the bulk lane

All writes of slots shared one queue with the cleaner's reads, of which the device gets 256 KiB to 1 MiB at a time. A host may have 8 MiB of background work in progress, so a guest's large write could wait for all that.
Guests' Puts now have a lane of their own, and the two take turns. Going first always would let a stream starve a rebuild, and passing the window would put a stream's megabytes in front of the journal. A test counts the transfers that are passed. The gain in time was not measured alone.

## P17

[`intake`](../docs/LAB.md#one-servers-intake) offered 2 GB/s from six hosts to one real server, in columns of 1 MiB, on tmpfs. The server without all the changes above and the one with them took turns on an otherwise idle EPYC VM. The CPU time includes tmpfs's copy.

| | before | after |
|---|--:|--:|
| GB/s | 1.12; 0.89; 1.05 | 1.53; 1.67; 1.76 |
| … crash-only | 1.23; 1.21; 1.08 | 1.79; 1.61; 1.67 |
| CPU-seconds a GB | 1.91; 2.13; 1.97 | 2.06; 1.95; 1.80 |
| … crash-only | 1.06; 1.07; 1.20 | 1.11; 1.23; 1.20 |
| the loop's CPU-seconds a GB | 0.87; 1.12; 0.95 | 0.62; 0.56; 0.53 |
| a quiet host's median wait; its p99, ms | 0.83 to 1.02; 2.6 to 3.2 | 0.50 to 0.60; 2.2 to 3.1 |

The medians of the two rates are equal, and the checks cost 1.5 to 1.9 times the CPU. **But neither server reached 2 GB/s.** We had expected the workers to take most reads off the loop, and it was still nine tenths busy.

Two causes showed afterwards. The window of 1 MiB was smaller than one column with its proofs, so the device had one write at a time, and idled until the next turn. And the loop's largest item was the CRC of leaves that another core had just checked, at 19%.
So the window now takes two columns, and a thread checksums the long ones. On the busy machine, in one run each, that took 1.11 to 1.46 GB/s, and the loop from 0.39 to 0.24 CPU-seconds a GB. Crash-only went from 1.22 to 1.68. **It has not been run on a quiet machine.**

The quiet runs also had the main load and three closed loops on a cluster. Their figures were lost, since a missing program's errors pushed them out of the output that was kept.
