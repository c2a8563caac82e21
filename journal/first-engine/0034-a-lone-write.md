# Where a lone write's time goes

**Problem.** A 4 KiB write at depth 1 is to take at most 2.5 times as long as nbdkit's with FUA.

**What a sync issues**, by a trace of the block device: the frame (90 µs); then, from a kernel worker, the inode's block,
since this ext4 has no journal and the file's time has changed (60 µs, two or three times over for six servers that share
the block); then a flush, usually two for the six (50 µs each). The six servers' writes already overlap. A round is about
400 µs of disk, and as much again of waking threads on cold cores. The kernel worker runs on the core that has the disk's
interrupt, so other work on that core delays every sync.

| option | p50, ms | cores | |
|---|---|---|---|
| as it is | 1.10, 1.39 | 2.0 | nbdkit then took 0.59 and 0.53 |
| servers spin for up to 1 ms | 0.97, 0.92 | 6.5 | not taken: six cores for one guest, and a fleet's servers would never sleep |
| write without a sync, and flush through another, clean file | | | not built: no file system promises that it is durable |

**It is missed more often than met.** Five pairs of runs gave ratios of 1.9, 2.6, 2.9, 4.4 and 2.8, on a busy machine.
Two rounds with a sync each cannot do much better than twice nbdkit's time.
