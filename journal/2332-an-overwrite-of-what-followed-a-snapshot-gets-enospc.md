# 2332: An overwrite of what was written after the last snapshot gets ENOSPC

**Found by** an independent test that checked recorded requests against every promise, by a model.

**How it showed.** A volume with blocks of 64 KiB had a snapshot, and then writes of 4 KiB beside a reader. The reader went, the disks filled, and the same 4 KiB could not be written again (P35, P151).

**Cause.** The close filled a changed unit's holes, but left its pinned or inherited blocks. A holder writes whole units, and counted those as new.

**Fix.** The close copies them too. The entry was already charged for the whole unit.

**Cost.** A close reads and stores up to 60 KiB more for each such unit, as a holder would have.

**Test.** `lab/reproducers/finds/history/an_overwrite_of_what_followed_a_snapshot_gets_enospc.py`.
