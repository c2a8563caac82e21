# 0084. Large writes: threads for long cells, and still two copies on the disk

**The problem.** Whole cells go to the disk twice, and one server took in less than its target of 2,000 MB/s. The figures are from an 8-core VM, with the builds
of [0083](0083-a-paced-write-back.md).

## Writing whole cells once

[0062](0062-a-journal-and-fixed-slots.md#not-reached) sketches a design. To learn what it could gain, an unsafe build left the pieces out of the journal and paid for nothing in
their place. Cached 1 MiB writes at 4 KiB blocks rose from 461 to 493 MB/s, in one run each, and took a tenth less CPU time. The disk's traffic fell by two fifths.

These writes are bound by the processors, at nearly six of the eight cores. The design needs a third form of slot, secrets in the table, pending pieces outside the journal, and a replay
that reads cells. **We did not build it.** It would be worth its rules where a disk's bandwidth or endurance is the limit, and we had no such disk.

A server's profile under these writes is flat. Copying takes 7%, the allocator 7%, the map of loose pieces 7%, and the journal's entries 5%, much of which is waiting for memory. Runs that stay whole
from the socket to the disk might save a fifth of a server's time. They change `Storage` and the member too, and are not built.

## One server's intake

With 64 KiB blocks the loop's thread was the limit. It spent half of its time on copying and checksumming each piece twice: into a frame, and into its cell. Now a write-back of 256 KiB or more is encoded
and written by one of three threads, which shares the pieces with the cache. Shorter ones stay on the loop, since waking a thread has its own cost.

| median of three, and the worst | before | after | target |
|---|--:|--:|--:|
| intake on tmpfs, MB/s | 1,615 (1,508) | 1,834 (1,825) | ≥ 2,000, **missed** |
| the server's cores | 2.5 | 3.1 | ≤ 4 |
| cached 1 MiB writes at 4 KiB blocks, MB/s | 425 (354) | 449 (375) | |

Two earlier runs of the new build took in 1,885 and 2,120 MB/s. Of the cached runs, the two pairs with similar steal time gave 1.25 and 1.27 times the old rate. Those cells are too short for
the threads, so that gain is from 0083, probably because a cell that is written back in parts needs no read. Neither the crash-only build nor `8d42090` was measured again.

## Why 8+4 takes 1.93 times the data

A slot has 128 bytes beside its fragment: the slice of the seal 64, the digest 32, the secret 16, the rank 12 and the checksum 4. At 8+4 and 4 KiB blocks a fragment has 512 bytes, so
the cells take 12 × 640 / 4,096 = 1.875 times the data. The journal, the catalog and the ballast are the rest, as at 4+2, where the cells take 1.69.

No cut is cheap. The 32 slots of a cell fill whole pages, so a slot's length is a multiple of 128, and dropping one field would save nothing. Larger blocks are the cure: the cells
take 1.69 times the data at 8 KiB, and 1.59 at 16 KiB.
