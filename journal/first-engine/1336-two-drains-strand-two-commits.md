# 1336. N1336: where f is 1, two drains strand two commits, and a third liar has them adopted

This lost data, and [N1333's fix](1333-two-stranded-commits-after-moves.md) cures it. The test is `no_member_adopts_two_commits_that_two_drains_have_stranded`, at 4+2 only. The read still waits, which is N1334:
`the_old_value_is_read_after_two_drains_have_stranded_two_commits` is expected to fail. The rest of this page is from before the fix. With one such commit the story passes: `no_member_adopts_a_commit_that_two_drains_have_stranded`.

**How it showed.** In a story against [N1331's fix](1331-four-stranded-commits-are-adopted.md), which neither caused it nor covers it. At 4+2, servers 0 to 4 hold a dead write B, and servers 0 and 1 commit it. Servers 3 and 4 are drained, one after the other.
During each move, 0 and 1 lie in turn while the other is cut off, and each tells the manager that it is in sync. The sources are dropped, and B has three pieces. Both servers are then correct again.
Later, server 5 tells its peers that it has committed B. Every member adopts B, and gives up the acknowledged version before it. No disk loses anything, and at most one server lies at any moment. The same story lost the block at 8+2.
Without the third liar nobody adopts B, but a new holder's read had not ended after a minute.

**Cause.** A recovery leaves no room for a liar where f is 1, but a drain is no fault, and so does. The manager ends a move on each member's latest word, and those words need not be of one moment. So moves can strand 2f commits at any code.
With f later liars they are the 3f that adoption takes where f is 1.

**What the story assumes.** It plays the manager, which believes both former liars. By reading, the real one does so if each has said twice that it is in sync, and no report of the first has arrived since it became correct.
A server's word lasts 4 s, so the turns must be quicker than the story's. That was not played under the real manager.

**At 8+4.** Three drains stranded four commits in the same way. With five, the first move did not end, in four schedules with one liar at a time. Two liars at once were not tried.

**Cures that are left to try.** None was tried.

1. Adoption takes 3f+1 reports at every code. That should turn the loss into a stall like [N800](0800-two-members-with-a-write-that-nobody-can-finish.md). By reading, it brings [N1337](1337-what-one-more-report-costs.md) to 4+2 and 8+2,
   and undoes the part of [H22](0162-reads-with-2f-servers-down.md) that was cured, in which a member has missed only a Commit.
2. A member that adopts a version without its piece keeps the piece before it until it has rebuilt the new one. The old value would then stay on the disks, but a read would need a new rule to return it.
