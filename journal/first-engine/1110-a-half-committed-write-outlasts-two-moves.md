# 1110. N1110: a half-committed write outlasts two moves, and appears after a close

**How it showed.** In a story at 4+2, written against the fix of [N801](0801-a-former-liar-that-does-not-restart.md). Servers 0 to 4 hold a dead write B, and 0 to 2 have committed it. Server 3 hides B from a close that does not hear server 4,
and is then correct again. Server 2 lies next. It has server 5 rebuild B, and hides its own commit. Servers 0 and 1 die before any member has compared its disk with theirs, and are replaced. Both moves end, since server 2 says that it is in sync.
The holder reads the old value. Server 2 then finishes B from four pieces, and the holder reads B.

No two servers lie together, and none loses data. In the story the old value is that of an unwritten block. For any other, the liar would also have to serve its old piece to the successors.

**Cause.** The close leaves B to the reads, because three members have committed it. N801 keeps a successor from denying B only while it has a source. After that it counts on a handover by one of those three. But a server that is replaced makes none,
and nor does a liar.

**What it takes,** by counting. Two different liars, one after the other: three correct members must have committed B at the close, and a successor catches up below B only if one of those lies. The other two must both be replaced before a cycle of anti-entropy has finished B.

## The fix

The close no longer leaves a half-committed write to anybody. At 4+2 and 8+4, a member sends its first list of a generation only after a **survey** of the volume (`member/survey.rs`).

1. It compares its digest of each extent with its peers'. An extent on which m+f members agree needs nothing more.
2. For any other it asks for their listings. It lists each block whose committed version m+f members have not reached, once all have answered or after three ticks. It lists at most 4,096 such blocks, and otherwise goes on asking.
3. It also lists each block that had a pending version when the survey began, since it may commit that version meanwhile.

Of m+f members, m are correct. So every older version that a correct member has is complete, or that member lists its block. The survey lies within the closer's call, so only f liars count. It needs no trust in the member's disk or past, and
waits for no repair, so a commit that nobody can finish stops no close. It only delays lists and adds to them. No format changes.

**Tests.** `a_half_committed_write_does_not_come_back_after_two_moves_have_ended` was expected to fail, and passes. The holder's reads are now held up until the moves have ended, or its rewrite would settle the block before them.
`a_liar_that_claims_the_fourth_commit_keeps_no_write_off_the_lists` plays the quorum, and `surveys::` a volume of several pages. The mutants are `lists_need_no_survey` and `surveys_settle_for_m`. The third rule's is `surveys_forget_what_was_pending`.
`surveys_under_attack::` has commits, restarts, a new epoch, a second closer and false digests during the surveys. With three moves before the close, the wrong answer remained ([N1276](1276-three-sources-that-have-committed.md)).

Of 20,200 fresh seeds over all codes, one failed: 3810000649 at 4+2. By its trace it is [N1191](1191-a-lost-trim-that-the-simulator-does-not-watch.md), a trim that faults beyond the bound have left with two holders. An earlier form without digests
failed one of 20,200 others, with the marks of N1130. Neither gave a wrong answer.

**Cost.** On a busy machine, the first write after a gateway's restart ended after 0.4 s and no longer 0.1 s for a full volume of 1 GiB, and after 2 s and no longer 0.1 s for one of 8 PiB with 20,000 extents in use. After all servers
had been killed, the latter took 10 s and no longer 2 s. [N1272](1272-a-close-waits-for-a-member-that-is-behind.md) has the times beside a member that is behind.

- Every close waits for one round of digests among the members, for each 256 extents that the volume has in the group. Until then the holder serves only early reads.
- Each extent on which fewer than m+f agree is read from disk, and each member asks all the others for its listing, eight extents at a time and without a throttle. After a power cut that is every extent whose digest was not stored.
- Beside a silent member, the blocks that another has missed are rewritten. Beyond 4,096 of them, the close waits until that member has caught up on the volume. A liar can cause those rewrites while a correct member is three ticks late.
- [N1270](1270-what-surveys-cost.md): if that other member is full, those blocks could not be read. [N1370](1370-what-is-left-of-n1270.md) is what its fix has left.

**What may now be needless.** By reading, surveys do the work of N801's rule for reads, and of N1010's doubt about members. Both are kept, and their stories also run without surveys, which would hide their mutants. To take them out should cure
N802, N1111 and [N1130](1130-a-lost-block-keeps-members-doubtful.md). That was not tried.

## Attempt: a successor stays one after its move

Every member that had joined in a move kept its older placeholders, reported them, and was never one of the 4f+1. The story's first read then waited. But so did the reads of eight other stories, in `commits_at_sources::`, `forgotten_record::` and `stale_sources::`.
[N802](0801-a-former-liar-that-does-not-restart.md#what-it-costs) would no longer end with the move, and that stall needs no liar. So it was not kept.

## Considered, and not built

- To drop the count of 4f+1. The two successors and the liar are also 2f+1 members that know of no write.
- To keep the sources, or a successor's placeholders, until the block is settled. Only a rewrite settles it, and the holder's collection begins with the very read that waits.
- To have the close record its verdict. It has not heard of B.
