# 1472. N1472: the simulator counts a piece that its server does not serve

**Open.** It is a stall beyond the bound. No answer was wrong, and the write that is lost was never acknowledged.

**How it showed.** Seed 2822201654 failed at 4+2: a call never ended. A lying writer prepares a write at all members, and only server 3 commits it. Server 3 then gets an empty disk, and later an old one with that commit. It recovers each time.
Beside the liar 6, server 5 then starts on an old disk without its piece, which makes two faults. Before server 4 has heard of that, the writer has it commit the write. The liar falls silent.
Servers 1, 4 and 7 serve their pieces, which are too few. Servers 1, 3 and 5 have restarted, and cannot catch up on the block, so reads and a sharer's write wait.

**Cause.** The block is destroyed, as two faults may do. The simulator would excuse that stall, and have a new holder overwrite the block. But it finds a fourth piece on server 3's disk, and counts it, since that server has recovered.
Server 3 answers every Fetch with nothing. By reading, it has quarantined that piece when it started on the old disk. Why the piece is still there after it has caught up was not found out. Nor was it tried whether a new holder can overwrite the block.

**What it means for the checks.** The check of durability can count one such piece for each server that has recovered from an old disk. It may then miss a loss, which shows only if a call waits or reads wrongly.

**Test.** `a_write_ends_beside_a_lone_commit_in_seed_2822201654` is expected to fail. The seed's schedule may change with the protocol. No cure was tried.
