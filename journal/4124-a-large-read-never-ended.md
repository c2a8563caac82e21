# 4124: A large read never ended

**Found by** an independent test of the limits, by a model.

**How it showed.** One server of six was dead, the disks were full, and 24 other guests of the host were reading. A guest that overwrote its volume also read 32 MiB of it. After 45 s and 41 attempts that read had not ended.

**The cause.** A read that must decode waits for room, here for a second, after it has looked its blocks up. The volume's cleaner commits many times meanwhile. If that freed any one of the read's parts, all that had been fetched was thrown away.

**The fix.** A segment that cannot be read leaves only its own blocks missing. The next attempt looks up the units that lack a block, and keeps all others. A unit is always read as a whole, so none is torn.
Holders, followers, sharers and snapshots share that code. A large read could already see different commits in different units.

One other way was considered, and not built: to look everything up again, and keep the blocks whose place is unchanged. That needs no rule about units, but the cleaner moves further blocks during each attempt, so what is missing need not shrink.

**The cost.** An attempt now waits for all its segments, and no longer ends at the first failure. A read without a failure takes one more look at its list of blocks.

**The result.** In the finder's script the slowest read took 2.8 s, and three reads took four further attempts in all. On the same four cores 0.3.0 showed the bug. Each ran once.

**The tests.** The story `a_read_keeps_what_it_has_fetched_when_another_of_its_parts_is_freed`, which failed before the fix, and `a_unit_that_lacks_one_block_is_read_again_as_a_whole`.
