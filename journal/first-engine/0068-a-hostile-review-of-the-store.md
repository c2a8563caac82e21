# A hostile review of the store

The store of [0062](0062-a-journal-and-fixed-slots.md) was about to become the only one, so someone who had written none of it read
it for ways to break the contract. Each suspicion became a test on the fake disk, which failed before its fix.

No crash by itself lost a durable change. The worst defects were in space. All three end in the same way: the file system fills, a
write-back or a parking is refused, the journal stays pinned, and every writer of every volume waits for ever. The store's tests
of space had tried dense writes, and a faulty client only against a limit with free disk behind it. The new ones, in `tests/hostile.rs`, give
the store a file system of exactly its capacity.

## Findings

**1. A parked piece gave up the space that it had been promised.** A scattered 1 KiB piece is parked in 1 KiB, and takes a page once it is
committed. A client could prepare until the disk was full, wait five seconds, and commit: 3.8 times the disk. We found it by asking who checks for
room when a commit brings a piece back from parking. Nobody does, and a commit cannot be refused. Now a cell keeps its claim while it has
a parked piece, and a start rebuilds those claims. The price is that an abandoned piece counts twice.

**2. Trims took space without limit.** A trimmed block has a slot as long as its neighbours'. One block with 31 trimmed neighbours takes 9
pages instead of 1 at 4 KiB, and 129 instead of 5 at 64 KiB. Two trims in an empty cell take a page. The contract promised room for every trim.

| option | |
|---|---|
| short slots for trims | a new layout, and distinct trims would still take space without limit |
| refuse, on a full disk, a trim that would enlarge its cells | we built this first. It needed an estimate of each cell's next shape, and a trim of a whole cell got round it by losing to one newer block. It could also refuse an honest trim |
| trims make claims, and count towards *overdrawing* | chosen: it is the rule that longer pieces already obey |

An overdrawn volume may trim only blocks that have a slot. We had guessed that a guest's `fstrim` would cause this, and a test on real processes
showed otherwise: our client probes first and trims only blocks in use. It takes a faulty client.

**3. Abandoned overwrites outran the rule against them.** A volume was marked as overdrawn when its pieces were parked, and by then the journal
could hold 1/73 of the capacity in such pieces, against the 1/256 that was left. Each further volume could do the same. A larger reserve would
have cost 2% of every disk, and would not have stopped a second volume. Now the store is congested while pending pieces take half of the free
space. They are then parked within a second, and their volume is marked.

**4. Old checkpoints could come back.** If one checkpoint was gone from both copies of the catalog, a start stopped before it, and wrote
the next checkpoint in its place, under its number. The start after that read on into the old ones, went back to an old table, and lost
what had been durable since. Now a catalog with anything beyond its last good checkpoint gets a new generation of files.

**5. A short read passed for the end of the file.** Through the page cache, which the store uses where `O_DIRECT` is refused, a read returns the
bytes before a bad page and no error. The rest became zeros, so a start took unread frames for a torn end, and counted no error. The fake disk
had only failed whole reads. Now a short read counts as the end only if the file's length agrees.

**6. The commit of a long trim made the loop wait for the disk,** 32 times for an extent. Its prefetch kept only records, and `set_record` reads the
piece that it replaces. The store's author fixed this at the same time, with `overwrite_record`. A long trim of blocks that a reader is
watching still waits.

## The fake disk

A write that ran out of space wrote nothing, where a real one writes the pages that fit. It now does so. A new test runs dense writes, trims,
longer pieces, removals and versions that go down and come back, under kills, power cuts and free space that comes and goes.

To see whether the tests can fail, we removed nine safeguards, one at a time:

| without | |
|---|---|
| the sync of cells; that of their directory; that of the catalog's directory | caught |
| waiting for a record to be durable before writing it in place; or for a frame, before reusing the place that it gives up | caught |
| a frame's wait for the journal's growth | missed, since the fake queue never held a task back for long. In the new test it does, and seed 71 catches this |
| the lock on a place that is being written | missed, for the same reason. Seed 368 catches it |
| the sync of the directory at a start; the new incarnation after a refused frame | still missed |

The store itself passed 1,000 seeds of the new test. The suite runs 100.

## Left as it is

- Records without pieces cannot be refused, so a full server that its groups write past still grows. STORE.md says so.
- A slot's counter also steps at a restart between two changes of a dirty block. So two such restarts and one lost write can show an old
  slot, where STORE.md had promised three lost writes. Two bits cannot do better, and the server is then one of the f.
- While one volume holds half of the reserve, an honest volume that has a piece parked is marked as overdrawn too.

## Suspicions that proved false

- A version that goes down loses its piece in a crash: it is journaled again in the same change.
- A move writes records that are not durable yet: the entry that names the new place comes after them.
- A place is reused or punched under a write-back or a read: it is locked for the first, and the second checks the cell's identity.
- A read in flight replaces a newer record: the cell's `touched` set excludes it.
- The journal's growth zeroes a frame: a frame waits for it, and it starts beyond the frame in flight.
- A frame that was refused half-way outranks its second attempt: the incarnation rises.
- A new file is named by a frame before its directory is synced: the sync of cells includes the directory.
- io_uring's buffers are freed early: the ring owns them until their completions, and leaks them if it cannot wait.
- A peer's run overflows an index in a prefetch: the range saturates and is clipped to the extent.
