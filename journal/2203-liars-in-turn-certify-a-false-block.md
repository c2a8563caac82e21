# 2203: Liars in turn certify a false block

**Found by** a second reading of the seals ([1550](1550-a-second-opinion-on-the-seals.md)).

**How it shows.** Two readers of one block get different answers: in the test, one gets the liar's bytes and the other an error. That takes a lying writer, and two servers of a 4+2 group that lie one after the other within its generation.

**Cause.** A false segment misses its certificate by exactly one receipt, and receipts do not expire within a generation. So the writer keeps the first liar's receipt until that server counts as correct again. The harm is to the writer's own volume.

**Open.** An untried fix is to let a receipt name the last commit, and count for only a few commits after it.

**Test.** `members_that_lie_in_turn_certify_no_block_that_readers_see_differently`, expected to fail. It passes without the first liar's receipt.
