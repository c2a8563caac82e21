# 0127. L27: a sector that a power cut garbles takes a neighbour's block

**This is open.** A fix is possible, and the simplest one was tried and not kept.

**How it shows.** `a_disk_that_garbles_a_torn_sector_loses_no_acknowledged_block`, which is expected to fail, cuts the power of a fake disk
that leaves noise in one of eight sectors that were being written. In 80 cuts the store lost 188 acknowledged blocks. It said so of each, and
gave no wrong bytes. One cut can do that to the same block at several servers.

**The cause.** A write-back rewrites whole pages in place, and those hold the slots of neighbours that the journal no longer has.

**The attempt.** The store never wrote in place: every write-back moved its cell to a free allocation. The test then lost no block. But for 4,000
scattered overwrites at 4+2, on the fake disk with a cache of 1 MiB, each took:

| blocks | bytes written, in place | always moving | bytes read, in place | always moving |
|---|--:|--:|--:|--:|
| 4 KiB | 8,151 | 33,363 | 42,585 | 67,820 |
| 64 KiB | 37,630 | 505,629 | 40,821 | 508,101 |

The bytes read include the test's own look-up of each old record. Five other tests of the store failed, and were not looked into: three on the
transfers that a write-back or a cold read takes, and two on rot and read errors. Every overwrite would also need free space, where today a file system
without any takes overwrites. That would bring the stall of [0142](0142-a-store-that-has-run-out-of-space.md) to every disk that another
program fills, for the sake of disks that break their promise to write a sector whole.

**Not tried.** The pages that a write in place touches could first go to a file of fixed length, and be synced there, as a database's
double-write buffer does. A start would copy them back. That needs no free space, doubles only the write-back's own bytes, and costs
a second sync for each batch. It is a new file and a new step of recovery. Putting the neighbours into the journal is worse, since
emptying the journal would then need room in it.
