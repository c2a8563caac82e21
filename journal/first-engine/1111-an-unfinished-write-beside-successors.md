# 1111. N1111: beside successors, any unfinished write can stop the reads of an older block

**Open.** It is a price of [N801](0801-a-former-liar-that-does-not-restart.md), and wider than N802, since it needs no write that a close has passed over.

**How it showed.** In stories at 4+2 in which nobody lies. A block was last written in an older generation. Two members have joined in moves that have not ended, and two others are dead. A sharer's write of the block stalls, and no read of it ends.
The same holds for three successors beside one dead member, and for four successors.

**Cause.** A successor keeps only the highest rank that it may have overlooked, so it reports any pending version as a possible older write. It is not one of the 4f+1 either. The read then has only two members that deny such a write, and needs three.

**How long it lasts,** by reading. Until one of the dead members is back, the moves end, or a write of the block is committed.

**Tests,** in `half_committed::`. `nor_beside_two_successors_and_two_dead_members` and `nor_beside_three_successors_and_a_dead_member` are expected to fail.
`an_unfinished_write_stops_no_read_beside_three_members_that_are_successors_or_dead` shows the limit.

**No cure was tried.** A successor would have to keep an older write's rank beside the newer ones. `nor_does_a_move` plays the wrong answer that it would allow if it merely passed over those.
