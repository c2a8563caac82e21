# 2803: A guest cannot read an old write once the two dead servers have changed twice

**Found by** an independent test that checked recorded requests against every promise, by a model, on real processes.

**How it shows.** A guest on a clone writes a block, `--wait-ok` succeeds, and two servers die. Twice, a third dies and one returns. That block cannot be read, though never more than 2f servers are down (P19, P28).

**Cause,** as far as it is known. The gateway's metrics show that the holder begins to pack the block just after the first deaths, and that no commit follows.
By reading, the receipts then add up over time, the holder drops the block from memory, and the sixth member never gets its column. Only three of the running servers then have the segment.

At 16dfd0b0 the holder packs the block too, and the script passes. Why is not known: the code that gathers receipts has not changed since.

**Open.** No fix has been tried. The holder could keep packed blocks until all members have them, which needs a bound on its memory.

**Test.** `lab/reproducers/finds/suspects/a_running_guests_reads_stop_when_the_two_dead_servers_change.py`, which is expected to fail.
