# 0155. H15: a tenant kept any member out of sync

**How it showed.** A tenant wrote one block in each of 300 extents in turn, 40 a second, and sent each Commit to one member only. That member was in sync in 0 of 60
looks, also when it was joining or owed a handover, so no move could end. With four writes a second whose pieces could not be reconstructed, it was in sync in 20 of 500.

**Cause.** All outstanding repair counted against being in sync, including what a routine cycle had found.

**Fix.** Each cycle, and each resync that it queues, has a `Duty`. Only that of a start, an epoch, a sync check or a handover with a gap holds back "in sync". A
piece is *owed* if such a cycle or the scrub found it missing, if its version was adopted without tags, or if there is no room for it. A Commit with good tags that
replaces the version ends that. The other work keeps its place in the queues. Safety cannot rest on routine findings, since the member said "in sync" until it made them.

**Tests.** Four of `kept_out_of_sync::` fail without the fix. The mutants are `routine_findings_count` and `missed_prepares_are_owed`.

**Cost.** A member that has only missed Prepares no longer shows as rebuilding, unless it lacks room or a sync check finds that.

**A tenant that outruns the throttle.** Adopted versions count, because a handover may rely on their pieces. So a joining member that was left out of more writes than its throttle let it
rebuild never got in sync. There were two causes. It resynced every queued extent before it fetched any piece, and by then the tenant had overwritten the versions that it had adopted. And routine
cycles found new work as fast as it was done.

During a move, a member that has caught up now fetches the pieces that it owes before it begins further resyncs. It also begins no routine round while owed work waits for the throttle, nor for 7.5 s
afterwards, in which the manager can hear it twice. Both rules change only the order and the time of repairs, and not what "in sync" demands. Cycles for a start, an epoch, a sync check or a notice are not held back.

`a_tenant_that_outruns_the_throttle_cannot_keep_a_move_from_ending` was expected to fail, and passes. Its helper now also measures for how long the member stays in sync. The mutants are
`resyncs_go_before_pieces` and `routine_rounds_outrun_the_throttle`. The cost is that a member which rebuilds during a move finds the writes that it has newly missed only afterwards.

**What is left.** Members that are all far behind their throttles are in sync at different times: `a_tenant_that_far_outruns_several_throttles_cannot_hold_up_a_move` is expected to fail. A pause of n times
the length of the rebuild would make those times overlap. It was not taken, since a move beside a dead member does not end, and missed writes would then go unrepaired for days.

The manager could instead remember each member's two reports, and not demand them at one time. By counting that is safe, since it is what happens if the later reports are slow. But it would drop the sources although a member's last word is
that it lacks a piece, which the test of [N510](0510-a-late-report-ended-a-move.md) forbids. It was not built.

**A test that changed.** `a_member_is_not_whole_until_what_it_rebuilt_is_durable` made its member lack a piece by losing a Prepare, which no longer counts. The piece
now rots instead, and the assertions are the same.
