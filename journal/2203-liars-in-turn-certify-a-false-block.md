# 2203: Liars in turn certify a false block

**Found by** a second reading of the seals ([1550](1550-a-second-opinion-on-the-seals.md)).

**How it showed.** Two readers of one block got different answers. That took a lying writer, and two servers of a 4+2 group that lied one after the other within its generation.

**Cause.** Only 2f+1 members checked each column's tree, so a false tree missed its certificate by exactly one receipt. The writer kept the first liar's receipt until that server counted as correct again.

**Fix.** Every member checks every column's tree. A false tree then gets no correct receipt, and readers can differ only if n − f servers have lied. Nothing that is stored changes.

Receipts that expire were the other option. But a liar can sign in advance for any commit whose number can be foreseen, and its votes too.

**Cost.** A Put has the hashes of n − 1 other columns in place of 2f, so the data protocol changes. In one run of the seal's `speed` example, in the test profile on a busy machine, a member's check of a whole column went from 430 to 516 µs at 4+2, from 199 to 327 µs at 8+2, from 271 to 339 µs at 8+4, and from 123 to 235 µs at 16+4.

**What remains.** Hoarded receipts can still certify a segment that too few correct members store. Reads of the liar's own blocks may then wait, and none returns other bytes.

**Tests.** `members_that_lie_in_turn_certify_no_block_that_readers_see_differently` and `twins_in_a_short_last_part_get_no_receipt`.
