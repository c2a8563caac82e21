# 0062. A journal, and a fixed slot for each block

**The problem.** With small caches and a capacity, the log gave a guest ENOSPC at 60% full, took 2.8 to 3.6 times the data under load, and read
a cold fragment with 8.6 reads of the disk. It needs an index entry for each fragment, and a collector that moves fragments one by one.
[STORE](../docs/STORE.md) describes what was built beside it. These were the choices.

**A slot was one byte too long.** A piece at 4+2 has 1,089 bytes; with rank, digest, secret and checksum that is 1,153, and a cell would take ten pages for nine: 1.88 times
the data. The piece's first byte is the server's position, so it is kept once for each cell. A 24-bit checksum was the other way, and passes one bad slot in 16 million.

**Allocation.** One file with a bitmap of pages must find 129 pages in a row for a large cell, on a disk that is 95% full of cells of 1 and 9 pages. Sparse files as
the only allocator cost a change of the file system's metadata for each cell that moves. A file for each size needs neither: any free place serves, and only places that stay free are punched.

**Scattered writes.** A lone 4 KiB block would take a cell of 36 KiB. A cell of up to 16 blocks has slots for only those, and moves when it gains one, which is the same one read and one write. On the
fake disk, 8,192 blocks written in random order take at most 4,096 bytes each at first, 1,500 when a quarter are written, 1,800 at half, and 1,152 in the end.

**Lost writes.** The plan was to let a lost write pass for an old block, and to have the scrub compare versions with the peers. But a member compares by digests that it keeps in notes, so it would
go on saying that it has the new version. A sum of the slots' checksums for each cell is ambiguous after a crash in a write-back. Two bits for each block, in place of the one that says "written", catch it at
every read. They also settle what a damaged journal means: the counter moves when the record is made, so a block whose record is gone fails its check, and no checkpoint has to list the dirty blocks.

**A ring that can fill deadlocks.** Changes cannot fail, and a checkpoint needs every queued frame to be durable before it frees any. Blocking the loop was one way out. Instead a frame that finds the ring full goes
elsewhere. At first it went to the end of the file and the ring went on from there: one collision then doubled the file (750 KiB for a ring of 341), since the start of the ring had become the newest part. Now the ring keeps its
own head (404 KiB).

**Pending versions.** Appending an old one again keeps it in the journal and in memory for good, and one client's quota is four times a journal. Back-pressure on their sum would let one dead client stop every writer, including
the one that could replace its versions. So they are parked on the disk, where they count as its use.

**What failed.** When another program took the last byte, the journal grew into the space of the ballast, and left none for the checkpoint that would have emptied it. Twice: first through frames that lengthened the file, then through a
limit that was a quarter of a second old. The file now grows ahead of its frames, and not at all after a refusal.

**Tests that differ from the log's.** Trimming every second block frees no cell, so the test of a full disk trims half of the cells. A flipped bit costs a block's record with its piece.

## What real processes showed

The fake disk, the end-to-end tests and 41 rounds of torture passed at once. Overwriting 4 GiB at 95% full, with a cache of 16 MiB, did not. (The machine was
heavily loaded throughout, so no rate here means much.)

- **The first routine comparison stopped the cluster.** A record can be read only with its piece, so an extent's records are 1.2 MB where the log's are a tenth of that, and they do not stay cached. The store said "at hand" once after
  each fetch, whatever had been evicted since, and the loop then made 32 reads that it waited for. Servers took each other for silent. Now the records of the last 16 to 64 extents are leased, the member asks again before it weighs listings or
  fills holes, such fetches go two at a time, and routine comparisons rest 64 times as long for each block.
- **A server that had missed writes never became whole.** It committed their versions without pieces, those cells shrank to a page, the disk counted as full, and the pieces had no room. A cell that lacks a piece now keeps its slots.
- **The journal kept what a burst had taken,** 44 MB for a ring of 20, and that came out of the room for data. It is now cut back under load too.

After that: 150 s flat out with no error, files of at most 1.73 times the data, and a killed server listening again in 0.09 s.

**A digest for each cell** was in the plan, to spare reading the cells that have not changed. It is not built. It would take 4.8 GB of memory on a full server, so it must be on disk, and under uniform writes to a small
cluster every cell changes between two comparisons anyway. On a large server it should save most of a comparison's reading.

**Size.** With one record in each cell, 30,000 extents (31 million fragments) start in 1.4 s and 490,000 in 11 s. Each further extent takes 820 bytes of memory with the member's share, which is 4.0 GB for a
full server: at the limit. That run also showed that the catalog guessed a trimmed cell at half its length, so that a table of them was copied at every checkpoint.

## Not reached

**A write still reads its slots first.** Keeping each extent's highest rank, and serving a write above it as if its blocks were unwritten, passed torture. But a full disk must know whether a Prepare overwrites, and with that
put right, on a heavily loaded machine, one end-to-end test of full disks lost its NBD connection in an overwrite and another did not end. The change was left out until [the cause was found](0076-refused-writes-that-cost-a-volume-its-overwrites.md), which lay elsewhere.

**Whole cells still go to disk twice.** The plan overlooked that a slot holds the secret, which a Prepare does not have. A way that should work: write such a cell to a free place with the lock in the secret's stead, let the
frame name that place and wait for it, and at the commit adopt the cell by putting its one secret into the table. That costs memory for each large write, so it needs a budget, and a replay must read those cells.
