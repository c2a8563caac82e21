# 1335. N1335: members that have not heard of a drop of sources adopt stranded commits

This lost data, and is fixed. It is what [N1333's fix](1333-two-stranded-commits-after-moves.md) had left. Its price is a stall, N1360.

**How it showed.** In a story at 4+2, against that fix. It is [N1336's](1336-two-drains-strand-two-commits.md), but the two drains run at once, and are the group's first moves. The record that drops the sources reaches only the sources,
which delete their pieces. The dead write then has three. A third liar says that it has committed that write, and all six members adopt it. A read waits, also after they have got the record and all are correct.
No disk loses anything, and at most one server lies at any moment.

**Cause.** A member goes by its own record. A drop does not raise the epoch, and the sources do not wait for the members to have it. In the record before the drop, the epoch is 3 and two sources are awake, so three reports were enough.

**What the story assumes.** It plays the manager, with N1336's assumptions. That manager must also be lost or cut off between telling the sources and telling the members. One member that has the record passes it on to the others.

**Fix** (`member/resync.rs`). Adoption takes 3f+1 reports in every epoch but the first. The member no longer looks at the sources, so it does not matter what it has heard of a drop, or of sources that have become dormant.
That replaces N1333's comparison of the epoch with the number of sources. No format changes.

**Tests.** `no_member_adopts_two_stranded_commits_before_it_has_heard_of_the_drop` was expected to fail, and passes. Its mutant is `adoption_awaits_the_drop`, which takes the place of `adopts_beside_dormant_sources`.

## Why three reports are still enough in the first epoch, where f is 1

This is by reading, and within [the assumptions](../docs/SAFETY.md#assumptions).

- **Without a move, two commits are not stranded.** A holder that loses its piece is the one fault until it has recovered, so nobody lies meanwhile. Beside two commits it finds only three peers at or below its version, and must finish the write.
  Once it has recovered, all its peers refuse its older tag.
- **A member that was cut off for the moves** keeps them from ending, since the manager needs its word in the new epoch. Sources can become dormant without it, but only when the five others have said that they are in sync in that epoch.
- **A correct peer in a later epoch gives no listing** to a member in the first. It answers with its record. So the liar needs two peers that are still in the first epoch too.
- **A member with a disk from before the moves** is the one fault, and must hear m peers in its epoch before it does anything. `nor_does_one_whose_disk_is_from_before_the_moves` plays it, even beside a liar.
- **A third former liar** could have kept the first record. But it could as well have kept a commit of the write, and three stranded commits are beyond 3f+1 reports too ([N931](0931-old-answers-in-a-long-catch-up.md)).
- **A restored manager** signs for a group only after m members have shown it any later record that they have.

## Cost

A group now pays [N1333's cost](1333-two-stranded-commits-after-moves.md) from the beginning of its first move, and not from the end. A group that has never moved pays nothing. Nothing was timed.

- **N1360, which is open.** At 4+2, with two members down during a move, the joining member needs the reports of all three peers and of its source. If one of those four has missed a Commit, a read of that block waits.
  That undoes a part of [H13's cure](0153-a-move-that-stopped-a-group.md). `a_read_ends_if_a_peer_has_missed_a_commit` and `a_read_ends_if_the_source_has_missed_a_commit` are expected to fail.
  The wait ends when one of the two is back or has been replaced: `both_reads_end_once_a_dead_member_is_back_or_is_replaced`.
- **[N1365](1365-a-dead-and-a-full-member-during-a-first-move.md), which is open.** One dead member is enough for such a wait, if another is full and lacks the write.
- Beside a second source, the first does not count towards an adoption. The two joining members then finish the version by Vouch and Commit: `a_read_ends_if_a_second_move_overtakes_the_first`.
- [N1339](1339-a-returning-source-keeps-a-needed-piece-in-quarantine.md) reaches a group's first move: `nor_if_the_liar_is_silent_from_the_start` is expected to fail.

## Other cures

- 3f+1 reports from the second move on kept the block too, but would not cover an unheard drop of a group's very first source.
- 3f+1 reports always would also stall `a_member_that_has_missed_only_the_commit_catches_up_from_3f_peers` and `control_of_the_stalls_that_are_left`, in groups that have never moved.

## What held

After a move that had ended, 720 schedules at 4+2 and 8+2 had an acknowledged write whose Commit had missed one or two members. A member then fell silent, restarted, filled up, or got an empty disk or a stale one. Some had a further move, or a second member cut off for a while.
Every read ended with that write. These schedules had no liar, and were not kept.
