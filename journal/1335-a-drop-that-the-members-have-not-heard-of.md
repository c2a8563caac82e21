# 1335. N1335: members that have not heard of a drop of sources still adopt stranded commits

**This is open, and loses data.** It is what [N1333's fix](1333-two-stranded-commits-after-moves.md) has left. That fix did not cause it, and stays.

**How it showed.** In a story at 4+2, against that fix. It is [N1336's](1336-two-drains-strand-two-commits.md), but the two drains run at once, and are the group's first moves. The record that drops the sources reaches only the sources,
which delete their pieces. The dead write then has three. A third liar says that it has committed that write, and all six members adopt it. A read waits, also after they have got the record and all are correct.
No disk loses anything, and at most one server lies at any moment.

**Cause.** A member goes by its own record. A drop does not raise the epoch, and the sources do not wait for the members to have it. In the record before the drop, the epoch is 3 and two sources are awake, so three reports are enough.

**What the story assumes.** It plays the manager, with N1336's assumptions. That manager must also be lost or cut off between telling the sources and telling the members. One member that has the record passes it on to the others.

**Tests.** `no_member_adopts_two_stranded_commits_before_it_has_heard_of_the_drop` is expected to fail. Its control, `no_member_adopts_two_stranded_commits_once_it_has_heard_of_the_drop`, passes, and fails under `adoption_ignores_moves`.

## Cures that are left to try

1. Adoption also takes 3f+1 reports in every epoch above 2, that is from a group's second move on. As a temporary patch, that kept this block, and passed all other stories, the pinned seeds, the first thousand seeds and the attacks but `kept_out_of_sync`, which was not run.
   It was not attacked. It does not cover an unheard drop of a group's very first source.
2. It takes them from the first move on, or always. The latter kept the block too, and its cost is below.

## What held

**The test of the epoch.** By reading, it is right for every record that the manager signs. The epoch less the number of sources never falls: a move raises the epoch and adds one source at most, and a new key or a leap only raises the epoch.
Every way to lose a source raises that difference: a drop, a source's reuse as a target, and a full record. A joiner that is replaced becomes a source. But a restored manager may renew a record from before a drop that it has not learnt of, which is this bug again.

**3f+1 reports always,** as a stand-in for groups that have ended a move. Four of 441 stories and three of 119 attacks failed, none with a wrong answer or a lost block.

- Three stories wait beside 2f dead servers, which is N1333's recorded cost: `a_member_that_has_missed_only_the_commit_catches_up_from_3f_peers`, `a_read_ends_if_a_peer_has_missed_a_commit` and `control_of_the_stalls_that_are_left`.
- `nor_does_a_move` and two attacks of `returning_source` assert on the way that a joiner has adopted a version. Without that assertion two pass, and the third waits, which is [N1339](1339-a-returning-source-keeps-a-needed-piece-in-quarantine.md).
- `no_mixture_lets_a_write_escape_a_close` demands that some joiner adopts at 4+2, and none does.

**After a real move.** 720 schedules at 4+2 and 8+2 had an acknowledged write whose Commit had missed one or two members. A member then fell silent, restarted, filled up, or got an empty disk or a stale one. Some had a further move, or a second member cut off for a while.
Every read ended with that write. These schedules had no liar, and were not kept.
