# The store: an existing engine, or our own

**Problem.** A server makes each piece durable, then its commit, and forgets the old piece a second later. It must do so
for a few microseconds of CPU, with an index that does not fit in memory, and must lose only what rot really touched.

**First, fjall** (an LSM tree, with values kept apart), with our checksum on every value and one synced batch at a time
on a thread. The baseline runs on it. It writes a piece to its journal and again to a blob file, cannot say whether a
read will wait for the disk, and a damaged file can keep it from opening at all. It has been removed: the last
commit that has it is `fc341a2` (`store.engine = "fjall"`), and [0010](0010-the-baseline.md) compares the two end to end.

**Then our own** (the layout is drawn on `Log`): pieces are written once, into the journal's frames, and stay there until
collected; index pages of 64 records are copied on write; a catalog, kept twice, roots them.

`cargo run --release -p stonework-store --example measure`, with 131,072 pieces of 1,280 bytes and 400,000 overwrites.
A write is a prepare and a commit, each synced. The machine and its disk were badly overloaded (a load average of 150 on
32 cores), so trust the ratios of CPU, and not the rates or the tails. CPU for each block, in µs, the driver's included:

| | fjall | ours, threads (2 runs) | ours, io_uring (2 runs) |
|---|---|---|---|
| fill, in runs of 256 | 19.1 | 2.2, 3.0 | 2.6, 2.7 |
| random write, depth 1 | 316 | 332, 354 | 154, 176 |
| random write, depth 128 | 102 | 9.2, 10.3 | 6.5, 9.1 |
| the same, in writes a second | 6,600 | 31,000, 31,000 | 42,000, 23,000 |
| cached random read | not finished in time | 1.0, 1.5 | 1.0, 1.0 |
| random read after a restart | | 19, 33 | 6.8, 10.9 |

The aim of well under 1 µs for a block is missed. The profile is flat: copying the piece twice (frame and cache), and
cache misses in the table of retired pieces, the pages and the allocator.

**io_uring against a writer thread.** fio, 4 KiB, `O_DIRECT`, on a quieter machine: `pwrite` with `O_DSYNC` 99 µs,
`pwrite` and `fdatasync` 107, io_uring with `O_DSYNC` 125, libaio 140. So the plain call is the quickest, but a thread
adds two wake-ups to it, and in the store io_uring takes half the CPU at depth 1. (Its final flush runs on a kernel
worker, which is not charged to the process.) Chosen, with threads where it is not allowed.

**Space that is already written.** The same write into space that is only allocated took 222 µs, not 125; at 1 MiB, 761
against 652. So the journal reuses collected segments, zeroes new ones only while its frames are under 128 KiB, and else
only allocates. Frames are padded to 4 KiB, since no sector may be written twice: a lone write costs 8 KiB of journal.

**Our own cache, not the page cache.** Direct writes leave nothing in the page cache, and a hit there is a system call.
Not measured. A piece hangs from its record, so an overwrite frees its memory at once; a ring would have filled with
dead pieces at three writes to a read.

**Rot.** Each checksum is in the pointer, so a lost or misplaced write fails it like a flipped bit. Each frame repeats
the entries of the one before, and says which frames were durable when it was made: that tells rot (keep going, report
the pieces) from a torn write (stop). The price of small pages' shared fields is that one flipped bit in a page loses
its 64 records, which peers restore. Rot in the very last frame before a crash looks like a torn write.

**A checkpoint shows one moment.** A fuzzy one is simpler, but if the tail is then damaged, what is left is no prefix
of the changes. So a page that a checkpoint still wants is written out just before it next changes.

**Much data.** 30 million pieces (of 256 bytes, to fit the disk) and a cache of 512 MiB, against 262,144 of them:

| | little | much |
|---|---|---|
| start after a crash | 0.29 s | 0.72 s |
| random writes a second, depth 128 | 28,600 | 12,200 |
| CPU for each | 6.9 µs | 30 µs |
| peak memory, the driver's included | 324 MB | 918 MB |

That is 0.43 of the rate, where a half is wanted: each such write reads, decodes, encodes and writes a whole page.
Logging single records and merging them into pages later is the next thing to try. The table of pages stays in memory,
at about 50 bytes for 64 blocks, which comes to about 3 GB for 5 TB of 4 KiB blocks; rewriting the catalog takes a few
times its size for a moment.

Its p99.9 was 150 ms. One run with 8 million pieces, a cache of 144 MiB and a timer on each step gave 52 ms, and showed two
kinds of stall. Twice `set_record` held the loop, for 24 and then 46 ms, which fits the table of retired pieces doubling.
And once the disk slowed during a checkpoint: its writes of pages took 160 ms, and five frames in a row 20 to 36 ms each,
where a write needs two. No poll, submission, open or waiting read took 10 ms. Whether these two explain all of the 150
is not known.

**The tests have teeth.** 1,500 power cuts on a fake disk that tears and reorders found no fault. Each of these, put in
by hand, made that test fail: committing the catalog before what it points to is durable; freeing segments before the
checkpoint; letting a page change under a checkpoint; not moving a piece that is committed behind the collector;
accepting a torn frame; not erasing the frames after one.
