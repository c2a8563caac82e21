# Where a server's time goes, and why its journal has a tail

## The problem

The servers take about 60% of the main load's CPU time. And the journal's writes had a p99 of 5 ms, although even bulk writes do not hurt a bare round of `O_DSYNC` writes on the same disk. Nobody knew why.

All figures here are from an EPYC VM of 32 cores that others kept at a load of 35 to 150. Its one virtio disk has a write cache and no FUA, and its ext4 has no journal. Six servers held 1.5 GiB in 16 volumes, 72 to 80% full.
So shares and counts can be trusted, and times are longer than on a quiet machine.

## The CPU

`perf` sampled the six servers of a release build without LTO. These are percentages of their time.

| | the main load | 4 KiB writes | 64 KiB writes | 4 KiB reads |
|---|--:|--:|--:|--:|
| starting transfers | 13 | 9 | 8 | 27 |
| sending | 10 | 12 | 10 | 26 |
| sleeping and waking in the loop | 10 | 4 | 4 | 4 |
| handing work to other threads | 4 | 5 | 5 | |
| receiving | 4 | 6 | 6 | 5 |
| hashes and fingerprints | 8 | 13 | 13 | |
| the allocator | 6 | 6 | 7 | 4 |
| AES | 4 | 5 | 5 | 3 |
| Ed25519 | 3 | 5 | 6 | |
| copies | 2 | 4 | 4 | 2 |
| CRC | 2 | 3 | 3 | 1 |
| the store's own code | 4 | 4 | 4 | 4 |

For each I/O of the main load, the servers together made 3.8 calls of `epoll_wait`, 3.4 sends, 2.3 receives, 1.6 calls of `io_uring_enter`, and 2.8 switches of context.

**The profile is flat.** Hashing, AES and CRC, which no design avoids, are 14% of the main load. About half is the kernel's, and most of that is paid once a turn. Of our own functions, none has 2% but `blake3`'s.
The allocator's 6% come from over twenty callers, and seem to be misses of the cache after a sleep.

**The roofline** is what the same turns cost with no work in them. A bare round of six Appends took 490 to 510 µs on a Xeon VM, and a bare Get about 100. So tuning inside the server can win perhaps a quarter, and the rest must come from fewer requests.

## The journal's tail

We traced io_uring, iomap, ext4 and the block layer for 3 s of the main load. A frame passes these stages, in µs:

| | median | p90 | p99 |
|---|--:|--:|--:|
| the device writes the pages | 101 | 283 | 741 |
| **a kernel thread waits for its core** | 49 | 502 | **3,890** |
| that thread syncs: a flush, and another wake-up | 215 | 755 | 2,125 |
| … or, for 27% of the frames, the inode first | 367 | 1,128 | 3,042 |
| **the loop waits for a core, or ends its turn** | 46 | 748 | **4,128** |
| all | 695 | 2,727 | 6,315 |

**The device is not the cause. The tail is the scheduler's.** Without FUA, Linux ends an asynchronous `O_DSYNC` write on a kernel thread, which is bound to the core that took the interrupt. This disk has one queue, so that is one core for all servers.
If any busy thread runs there, every server's journal waits for the end of its time slice, which is about 3 ms, and cannot move to an idle core. The flush then wakes that kernel thread again. A bare round does all that on its own thread.
Transfers that need no sync wait only for the loop.

| suspect | found |
|---|---|
| bulk writes ahead of the journal's | No: the device's p99 was 0.7 ms. |
| io_uring's worker threads | No transfer of 48,000 went to one. |
| unwritten extents, inode locks | No file grew or shrank, and the loop did not sleep in `io_uring_enter`. |
| the file system's journal | There is none here. Instead, each new modification time makes the next sync write the inode. A program cannot turn that off. |
| one frame waiting for the last | Not within the table, which ends with each frame's own write. |
| the loop's long turns | None of 1,170 took 1 ms of CPU time, under a provider's load. |

## What would remove it

| | result |
|---|---|
| a thread of our own that writes and syncs | fio, 1,500 writes of 8 KiB a second, three times: medians of 667, 514 and 593 µs against io_uring's 872, 593 and 897, and p99 of 5.0, 7.5 and 6.0 ms against 5.9, 7.8 and 8.0. It switches context three times for each write, and not 1.3 times. With no idle core it hardly helps. |
| one frame in flight, and not four | 14 to 17% fewer transfers, and the same CPU time. Each Append would wait for the frame before it. |
| a disk with FUA, or with no volatile cache | The kernel then needs no sync, and no thread. Data-centre SSDs are such disks. |
| keeping busy threads off the interrupt's core | Only an admin can. |

We kept io_uring. [STORE](../docs/STORE.md#the-operating-system) tells admins the last two.
