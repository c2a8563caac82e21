# 1333. N1333: at 4+2, members adopt a write that two former liars have kept through moves

This lost data, and is fixed. The fix below left a loss, [N1335](1335-a-drop-that-the-members-have-not-heard-of.md), whose cure has replaced it: adoption now takes 3f+1 reports from the first move on. A stall is left, N1334, which is open.

**How it showed.** In a story that asked whether [the cure for N1270](1270-what-surveys-cost.md#a-cure-that-was-undone) is sound where f is 1. Servers 0 to 4 hold a dead write B, and 0 and 1 have committed it. Server 0 is away and server 1 lies, while 2, 3 and 4 are replaced.
The two take turns at saying that they are in sync, and the sources are dropped. Server 1 lies to a close, whose holder reads the old value. Both are then correct, and B has two pieces. Later, server 5 tells its peers that it has committed B.
The others adopt B and give up the acknowledged version before it. Its read then waits, although all servers are correct again.

No two servers lie together, and none loses its disk. The story drops the sources by hand. By reading, the real manager asks every member twice, so both liars must answer within one of its rounds, as in [N892](0892-liars-in-turn-during-one-call.md).

**Cause.** Adoption took three reports and no pieces. It took four beside three sources, with dormant ones, but that ended when the sources were dropped. Both former liars know that [their handovers are overdue](0971-a-commit-that-a-former-liar-has-hidden.md#the-fix), and send a closer no list.
But their reports count for adoption. With one such commit, the block keeps its value: `none_does_if_only_one_of_them_has_committed_it`. Other codes were not tried.

**Fix** (`member/resync.rs`). Adoption takes 3f+1 reports once any source of the group has been dropped or is dormant. That replaces the rule about three sources. A group begins in epoch 1, and each move raises the epoch and adds one source.
So the member compares the epoch with the number of sources that are not dormant, and no format changes. A new key or a restored manager raises the epoch too, which errs on the safe side.
Until then every holder of a version is a member, or a source that keeps its pieces. More than f liars in turn during one catch-up can still add up, as in [N931](0931-old-answers-in-a-long-catch-up.md).

**Tests.** `no_member_adopts_a_write_that_two_former_liars_have_kept_through_three_moves`, whose mutant is `adoption_ignores_moves`, and `the_old_value_is_read_after_three_moves_if_the_last_liar_does_not_restart`.

**Cost.** Every group that has ended a move pays it for good. Nothing was timed. Most stories play in a new group, and so do not show it.

- At 4+2, a member that has missed only a Commit waits while two others are down, and so does a read of that block. That brings back part of [H22](0162-reads-with-2f-servers-down.md) and of [H13](0153-a-move-that-stopped-a-group.md), beyond the bound.
  `a_member_that_has_missed_only_the_commit_catches_up_after_a_move` is expected to fail.
- By reading, [N1337](1337-what-one-more-report-costs.md) now applies to such groups at 4+2 and 8+2.
- A version that just three peers report must be finished by Vouch and Commit. A stale disk quarantines such a version.
- Two pinned seeds of [N1120](1120-an-old-disk-from-before-a-move-stops-a-close.md) take another course: 5100006425 passes, and in 600009246 another host's call never ends.

**Other cures.**

- 3f+1 reports from the first move on kept the block too, and passed 3,000 seeds. But it stalled `a_read_ends_if_a_peer_has_missed_a_commit`, which is beyond the bound. And `nor_does_a_move`, two attacks of `returning_source` and the one of
  `seconded_by_a_source` no longer reached their states, in which a joining member has adopted a version on three reports. A group that has ended a move now behaves in that way.
- 3f+1 reports in every group were not run. They would add that cost to new groups.
- 3f reports for a member that holds the piece were not built. By reading, a third holder would adopt B, and be the fourth report for the others.
- A member whose handover is overdue could say so in its listings. That changes the wire format, and was not built.

## N1334: the stall that is left

The old version keeps its four pieces, but two members stay above it. If one of the four restarts, as the last liar does in the story, the read waits as it did before the fix. By reading, that member cannot catch up on the block, as in
[N800](0800-two-members-with-a-write-that-nobody-can-finish.md) and N1332. `the_old_value_is_read_after_three_moves_if_the_last_liar_restarts` is expected to fail. So is its twin from [N1336](1336-two-drains-strand-two-commits.md). No cure was tried.
