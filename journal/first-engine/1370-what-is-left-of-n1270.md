# 1370. N1370: what is left of N1270

**This is open.** No answer is wrong. At 4+2 and 8+4, a full member has missed blocks, and f others are silent. [The fix of N1270](1270-what-surveys-cost.md) leaves three stalls, whose tests in `missed_blocks::` are expected to fail.
Each lasts until the full member has room, or a silent one is back.

**More than 4,096 blocks.** The surveys wait for the full member, which never catches up, so there are no lists. Reads go on as early reads, except in a block that has a pending version. Writes wait, even those that need no room:
`their_volume_is_opened_for_writing`. It is [N1272](1272-a-close-waits-for-a-member-that-is-behind.md) with a member that stays behind. A higher limit would only move the bound, and would cost more rewrites beside a member that has room.

**After the full member has restarted.** It has no room to catch up on the block, so it does not report it, and the check lacks a witness: `such_a_block_is_read_after_the_full_member_has_restarted`.
A refusal that said that the member holds nothing higher could cure that. It would change the wire format, and was not tried.

**During a move.** The check counts every source as a server that may hold a dead write. Beside f silent members it would therefore fail, and the block needs its rewrite: `such_a_block_is_read_during_a_move`.
Sources that answered the check could cure that. It was not tried.

By reading, a block is also rewritten, and so waits, if its read and its check together take more than 3 s.
