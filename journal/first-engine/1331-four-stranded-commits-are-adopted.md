# 1331. N1331: at 8+4, members adopt a write that four former liars have stranded

This lost data, and is fixed. A stall is left, N1332, which is open.

**How it showed.** In a story against [a cure for N1270](1270-what-surveys-cost.md#a-cure-that-was-undone). It is [N1112](1112-three-liars-that-confirm-in-turn.md)'s with one more liar, and needs no close. Servers 0 to 3 commit a dead write B.
Five other holders restart on old disks, one after another. During each recovery the four lie in turn, and so confirm it. All are then correct again, and B has five pieces. Later, servers 4 and 5 tell their peers that they have committed B.
Every member then adopted B and gave up the acknowledged version before it.

**Cause.** Adoption took 3f reports and no pieces. Where f is 2, a recovery leaves room for a liar, so liars in turn can strand 2f commits. No more can be stranded that way, since the recovering member needs m of its peers at or below its version.
Those 2f and f later liars are 3f. By reading, 16+4 was open to it too. Where f is 1, a recovery leaves no room for a liar, but a move does ([N1333](1333-two-stranded-commits-after-moves.md)).

**Fix** (`member/resync.rs`). Where f is 2, adoption takes 3f+1 reports. A version with less support is finished by Vouch and Commit, which need its pieces. More than f liars in turn during one catch-up or one comparison can still add up, as in
[N931](0931-old-answers-in-a-long-catch-up.md).

**Test.** `no_member_adopts_a_write_that_four_former_liars_have_stranded`, whose mutant is `adopts_stranded_commits`.

**Cost.** At 8+4 and 16+4 a member that hears just six peers with a version must now finish it, and so waits while more than f members are down or full ([N1337](1337-what-one-more-report-costs.md)). No format changes. Nothing was timed.

## N1332: the stall that is left

The old version keeps its eight pieces, but four members stay above it. If two of the eight restart, the read waits, by reading because they cannot catch up on the block, as in [N800](0800-two-members-with-a-write-that-nobody-can-finish.md). `the_block_is_read_after_the_last_liars_have_restarted`
is expected to fail. A close that rewrites the block before that ends the danger: `none_does_after_a_close`. No cure was tried.

On full disks, a close checks [a listed hole](0150-a-false-list-on-full-disks.md) and does not rewrite it. Under the old rule such a block was then lost. Now nobody adopts B, but the next holder's read waits, even if the last liars do not restart:
`a_hole_under_four_stranded_commits_is_read_after_a_close_on_full_disks` is expected to fail.
