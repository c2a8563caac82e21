# 1110. N1110: a half-committed write outlasts two moves, and appears after a close

**Open.** `a_half_committed_write_does_not_come_back_after_two_moves_have_ended` is expected to fail.

**How it showed.** In a story at 4+2, written against the fix of [N801](0801-a-former-liar-that-does-not-restart.md). Servers 0 to 4 hold a dead write B, and 0 to 2 have committed it. Server 3 hides B from a close that does not hear server 4,
and is then correct again. Server 2 lies next. It has server 5 rebuild B, and hides its own commit. Servers 0 and 1 die before any member has compared its disk with theirs, and are replaced. Both moves end, since server 2 says that it is in sync.
The holder reads the old value. Server 2 then finishes B from four pieces, and the holder reads B.

No two servers lie together, and none loses data. In the story the old value is that of an unwritten block. For any other, the liar would also have to serve its old piece to the successors.

**Cause.** The close leaves B to the reads, because three members have committed it. N801 keeps a successor from denying B only while it has a source. After that it counts on a handover by one of those three. But a server that is replaced makes none,
and nor does a liar.

**What it takes,** by counting. Two different liars, one after the other: three correct members must have committed B at the close, and a successor catches up below B only if one of those lies. The other two must both be replaced before a cycle of anti-entropy has finished B.

## Attempt: a successor stays one after its move

Every member that had joined in a move kept its older placeholders, reported them, and was never one of the 4f+1. The story's first read then waited. But so did the reads of eight other stories, in `commits_at_sources::`, `forgotten_record::` and `stale_sources::`.
[N802](0801-a-former-liar-that-does-not-restart.md#what-it-costs) would no longer end with the move, and that stall needs no liar. So it was not kept.

## Considered, and not built

- To drop the count of 4f+1. The two successors and the liar are also 2f+1 members that know of no write.
- To have the closer compare the members' digests, or the holder wait until they have compared their disks since the fence. [N801](0801-a-former-liar-that-does-not-restart.md#considered-and-not-built) gives the price of each.
