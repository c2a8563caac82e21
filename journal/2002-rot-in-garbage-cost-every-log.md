# Rot in a journal's garbage cost every log of its server

**Found by** an independent test of the disks, by a model.

**How it showed.** One bit flipped on each of three servers, in entries of a deleted volume. After a power cut no attached volume opened again.

**Cause.** A start could tell that a bad page had held records about rows, but not whether any was live. So it reported a loss.

**Fix.** After each batch, and after the cleaner's copies, the journal gets a digest of the positions of all live rows. If a start computes the same digest anywhere behind the last bad page, it has exactly the rows that it should.

The other option was to trust the logs that began behind the bad page. That leaves every older log at the mercy of its neighbours' garbage. A flaw remains: rot in a *removal* whose rows are still in the journal revives them, and counts as a loss.

**Test.** `rot_in_garbage_loses_no_row_but_rot_that_revives_garbage_does`, in the store.

**Cost.** 11 bytes of the journal for each batch, and a new kind of record.
