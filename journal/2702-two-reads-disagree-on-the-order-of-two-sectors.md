# 2702: Two reads disagree on the order of two sectors

**Found by** a model that compared the documents. The README promises linearizable reads of a block (P2), and SAFETY argues that only by sector in shared mode. A story of the simulator shows the difference. It has not been seen on real processes.

**How it shows.** Two sharers write different sectors of one block, while two others read it. Each read returns only the write that the other lacks. All four requests overlap, and no acknowledged write is missed.

**Cause.** Each sector is a register of its own. A read settles the entries that it was told of, and does not ask again for the other sectors.

**Open.** By reasoning, a read would have to ask again until no part of its block has changed. Sharers that keep writing sectors could then starve it, which breaks P7 and P10.
Writes that carry the whole block would need consensus, or would undo each other's sectors (P78). We have tried neither.

**Test.** `two_reads_of_a_block_agree_on_the_order_of_two_writes_of_its_sectors`, which is expected to fail.
