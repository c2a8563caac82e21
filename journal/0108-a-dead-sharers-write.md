# 0108. L8: a dead sharer's write replaced a later, acknowledged one

**How it showed.** In a story with no faulty server and no liar. A sharer whose clock is 5 s fast dies when its Commit of B has reached two
members. A second later another sharer writes C, which is acknowledged and read back. After 15 s the members finish B, which outranks C.

**Cause.** Members reported only committed ranks to a writer, so the floor covered only complete writes.

**Fix.** They report pending ranks too (`Handler::check_rank`). A revealed version is held by m correct members, so the floor reaches it.
A lying sharer can thereby lift the floor without committing anything, which [0158](0158-used-up-timestamps.md) deals with. A dead
sharer's write can still appear late in a block that nobody writes again, as any write that is in progress can.

**Tests.** The two stories of `dead_sharer` with a fast clock failed before the fix. The mutant is `pending_ranks_are_not_reported`.

**Changed test.** In `a_hoarder_fills_only_its_own_quota`, the correct write now outranks the hoard and retires it, before the hoarder is
named. The liar therefore hoards a second time. Every assertion is kept, and that on the hoard's size is made twice.

**Cost.** Sharers whose writes to one block overlap make a second attempt more often. A Prepare looks up its blocks' pending versions.
Neither was timed.

**What is left.** A joining member knows nothing of the versions that are pending at its peers. So if m−2f of the dead write's holders are
replaced before it is collected, and stay as sources, then the joiners, f members that missed it and f liars can make up a floor below it.
The liars can later finish it from the sources' pieces. By the same count, a lost disk can stand in for one of the moves.
`nor_one_whose_holders_have_been_replaced_beside_a_liar` shows that, and is expected to fail. No rule at the writer helps, since it can wait
neither for all members nor for sources. A cure would have a member that catches up learn its peers' pending ranks too, which neither
digests nor listings carry. That was not tried.
