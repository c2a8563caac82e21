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

**A second hole.** A joining member knew nothing of the versions that are pending at its peers. So if m−2f of the dead write's holders were
replaced before it was collected, and stayed as sources, then the joiners, f members that missed it and f liars could make up a floor below it.
The liars could later finish it from the sources' pieces. A lost disk could stand in for one of the moves, and a trim skipped such a block.
No rule at the writer helps, since it can wait neither for all members nor for sources.

**Its fix.** A member that catches up stores a [placeholder](../docs/PROTOCOL.md#a-write) for the highest rank that f+1 peers list. Of the m that
it hears, at most 2f lack the write or lie. A placeholder is durable, and counts for the next joiner in turn.
`nor_one_whose_holders_have_been_replaced_beside_a_liar` was expected to fail, and now passes with a liar that also hides the write from the joiners.
Four more stories play a trim, restarts, a rolled-back disk and rot. One inherited rank for the whole volume would have been cheaper, but
does nothing for trims.

**Its cost.** The format changes: a page of digests has one more byte for each extent, and members fill the list of pending versions in their
listings. After a start, a member resyncs each extent in which f+1 peers have something pending. Placeholders are garbage until the block is
written. Nothing was timed.

**Tests that it changed.** A placeholder is no piece, so the stories' `pieces`, `a_crash_brings_back_no_piece_of_an_old_shard` and the simulator's
`check_closed_block` do not count it. `a_joiner_catches_up_though_the_volumes_budget_is_used_up` asserted that the budget was full to the byte. A
placeholder now takes a part of it, so the story asserts that no further version fits. In `nor_one_whose_dead_write_a_source_could_help_to_finish`
the joiner now misses one holder, since its placeholder would hide the rule that the story is about.

**What is left.** A member goes without a placeholder if its disk has no room for records, if the volume has used up its budget there, or if
versions without an owner fill the server's. It then counts as one more that has missed the write.
`nor_if_a_member_had_no_room_for_its_placeholder` shows that, and is expected to fail. Such a member could stay behind on the block instead. But
if all disks are full, that would stop the trims that bring room, so it was not built.
