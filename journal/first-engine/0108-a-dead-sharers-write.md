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

**A third hole.** A member went without a placeholder if its disk had no room for records, if the volume had used up its budget there, or if
versions without an owner filled the server's. It then counted as one more that had missed the write.

**Its fix** (`member/inherited.rs`). Such a member keeps the highest of those ranks for each volume in its metadata, for which there is always room.
That *inherited rank* counts as a placeholder in every block of the volume: in the rank that it reports to a sharer, in a sharer's scans, in its reports to all but the holder, and in
its listings and pages of digests. So the count is as before. Of any m servers, m−2f ≥ f+1 correct ones hold the write, a placeholder or an inherited rank
that is at least as high. If a peer that catches up sees f+1 inherited ranks, it inherits the (f+1)-th highest. If it sees fewer, one of the others has
something pending in the extent, and it resyncs that. A holder needs none of this, since no other writer shares its generation.

**Not taken.** To stay behind on the block would stop the trims that bring room if all disks are full, and a tenant that uses up its budget could hold up
every move. To keep the rank only in memory is not enough, since a member that restarts answers its peers before it has caught up.

**Its tests.** `nor_if_a_member_had_no_room_for_its_placeholder` was expected to fail, and passes. `placeholders_stay_within_the_volumes_budget` now also demands that the block without a placeholder is not taken for blank, and
`nor_does_a_write_fall_below_it_if_no_joiner_had_room` plays a write. Five more stories show how the rank is passed on, kept and ended. There are seven mutants. The simulator's liars claim the largest inherited rank.
`rank_of_a_dead_write::` mixes moves, lost and full disks, rot and new keys at random, at both codes, and asks every member for its rank after each step. It has found nothing.

**Its cost.** Listings and pages of digests have one more field (`stonework-data/7`), and the store one more kind of metadata (`slots-6`, so older disks are refused). Until the volume's next
generation, such a member tells sharers that every block may be in use. If more than 2f members do, or fewer beside some that are down, a sharer's trim gives a version to every block in its
range. That takes room, and so may fail on full disks. Sharers whose clocks are behind the rank make a second attempt. A standby's read of a block with a lower
rank waits too, since [it relies on placeholders](0126-a-standby-and-a-dead-holder.md): `a_standby_reads_another_block_beside_three_heirs` is expected to fail. Detaching a writer, or a
holder's next opening, ends all that. Nothing was timed.
