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
