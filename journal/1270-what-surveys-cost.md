# 1270. N1270 and N1271: two stalls that are the price of N1110 and N1112

**Both are open.** No answer is wrong. Their tests are in `surveys::`, and are expected to fail.

## N1270: a block that a full member has missed, beside a dead member

**How it showed.** In a story at 4+2, written against [the survey](1110-a-half-committed-write-outlasts-two-moves.md#the-fix). Server 0 has no room for a block's record, the other five commit the block, and one of them dies. The next holder's read of
the block waits: `a_block_that_a_full_member_has_missed_is_read_beside_a_dead_one`. Without surveys it ends (`it_is_without_surveys`).
On real processes, `lab/promises/strict.py --only full_and_dead` now breaks P36, which had held since [H8](0148-a-full-server-and-a-dead-one.md).

**Cause.** Only four members confirm the version, so they list the block, and its rewrite needs five with room. They cannot tell this from a run in which one of the four lies and the write is half committed.
By reading, if a member has more than 4,096 such blocks of one volume, it sends no list, and the volume is not opened for writing.

**How long it lasts,** by reading. Until the full member has room, or the dead one is back or replaced. Writes that need room wait for just as long.
A list could name the committed version for which it has a block, and the closer could skip the rewrite if it reads that version or a higher one. That changes the wire format, and
leaves the limit of 4,096.

### A cure that was undone

The check of an early read also counted a member that reported a lower version with nothing pending. On full disks, a listed block that had been written got that check in place of its rewrite, as [a listed hole](0150-a-false-list-on-full-disks.md) does.
That ended the stall, in the story and on real processes, except during a move and beyond 4,096 blocks.

**Why it was undone.** The check shows that no higher version can be *decoded*. The rewrite also keeps such a version from being *adopted*, which takes no pieces. At 8+4 the check can miss five members that have committed one, and two later liars
make seven reports, which are enough for adoption. With one full member, the close then left [N1331](1331-four-stranded-commits-are-adopted.md)'s block as it was, and the block was lost. A liar can say that it is full.
`nor_after_a_close_beside_a_full_member` fails with the cure, and passes without it.

**What held.** Stories at 4+2, 8+2 and 8+4 gave no other wrong answer. In them, a version that only m − f members had committed outlasted further liars, empty disks and moves, and a dead write that the check had missed did not come back.
Nor did the other stories or 7,800 seeds give one, when every client was made to believe that it had met a full server. In four of those seeds a call did not end in time, in two of them also without the cure. The causes were not found.

**Why it was not brought back where f is 1.** There the check can miss two members, one uncounted and one that lies, and a later liar makes the three reports that adoption takes. So the cure is sound only if two members can never have committed a write that nobody can decode.
By reading, old and empty disks cannot bring that about, since a recovery leaves no room for a liar. But moves that have ended can: [N1333](1333-two-stranded-commits-after-moves.md). That story loses its block without the cure too, since its liar keeps the block off the lists.
The cure was not run against it, and no story shows a loss at 4+2 that only the cure brings. But it would skip the one rewrite that ends the danger, so the stall stayed. N1333 has since been fixed, and the cure has not been tried again.

## N1271: three sources and one liar at 8+4

**How it showed.** In a story at 8+4. Three moves have not ended, no source is dormant, and one member sends no list. The close waits: `a_volume_is_opened_at_8_4_beside_three_sources_and_a_member_that_sends_no_list`.
By counting, it also waits beside four such sources if everybody answers.

**Cause.** The closer now counts every such source as one that may hide a commit ([N1112](1112-three-liars-that-confirm-in-turn.md#the-fix)). It is [N1113](1113-two-sources-and-two-liars-stop-a-close.md) with one more source and one liar less, and ends in the same ways.
A source that made surveys too would cure both. That was not tried, since members answer no request of a source.
