# 0155. H15: a tenant kept any member out of sync

**How it showed.** A tenant wrote one block in each of 300 extents in turn, 40 a second, and sent each Commit to one member only. That member was in sync in 0 of 60
looks, also when it was joining or owed a handover, so no move could end. With four writes a second whose pieces could not be reconstructed, it was in sync in 20 of 500.

**Cause.** All outstanding repair counted against being in sync, including what a routine cycle had found.

**Fix.** Each cycle, and each resync that it queues, has a `Duty`. Only that of a start, an epoch, a sync check or a handover with a gap holds back "in sync". A
piece is *owed* if such a cycle or the scrub found it missing, if its version was adopted without tags, or if there is no room for it. A Commit with good tags that
replaces the version ends that. The other work keeps its place in the queues. Safety cannot rest on routine findings, since the member said "in sync" until it made them.

**Tests.** Four of `kept_out_of_sync::` fail without the fix. The mutants are `routine_findings_count` and `missed_prepares_are_owed`.

**Cost.** A member that has only missed Prepares no longer shows as rebuilding, unless it lacks room or a sync check finds that.

**What is left.** Adopted versions count, because a handover may rely on their pieces. So a member that is left out of more writes than its throttle
lets it rebuild stays out of sync for as long as that lasts, as one does that is too slow for its load.
`a_tenant_that_outruns_the_throttle_cannot_keep_a_move_from_ending` shows it with a throttle of 80 KiB/s, and is expected to fail. No fix has been tried.

**A test that changed.** `a_member_is_not_whole_until_what_it_rebuilt_is_durable` made its member lack a piece by losing a Prepare, which no longer counts. The piece
now rots instead, and the assertions are the same.
