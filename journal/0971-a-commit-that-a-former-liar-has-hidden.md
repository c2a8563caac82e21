# 0971. N971: a commit that a former liar has hidden brings a dead write back

**How it showed.** In a story at 4+2, written against the fix of [N643](0643-a-former-liars-hidden-piece.md). Servers 0 to 4 hold a dead write B. Server 0 commits it, and lies that it is in sync at the old value. Servers 1 and 2 are replaced, and
both moves end. Server 0 restarts as a correct server, on its own disk. Server 4 then hides B from a close that does not hear server 3, and the holder reads the old value. When server 4 is correct again, server 5 lies, and B is finished.

No two servers lie together, and none loses data. Server 0 has caught up, but cannot finish B, so it does not say that it is in sync.

**Cause.** A close does not hear of a committed version, and counts on that version's m correct holders. The handover would have kept them, but server 0 made none. So B's pieces are at three liars in turn and one unheard member.

**State: open.** `a_commit_that_a_former_liar_has_hidden_brings_no_dead_write_back` and `nor_such_a_commit_of_the_old_values_rank` are expected to fail. By reading, an empty disk for server 0 prevents it.

## Attempt: a close lists placeholders too

The two successors keep placeholders for B. With those listed, the first story passed. But the second still gave the wrong answer: its lying writer gives B the rank of the old value, and then no placeholder is kept. Nor is one kept
if the fence comes before the moves. Three other stories of `hidden_writes::` then waited for the close. So it was not kept.

## What could be tried

- A member could list each block in which it has found itself alone with its commit. It knows that by the time it has caught up. That would not help if the liar is a source when it stops lying, since a source compares with nobody.
- For that, a close would have to count every active source as unheard. At 4+2 it would then wait, beside one silent member, until the sources of any move are dormant.
