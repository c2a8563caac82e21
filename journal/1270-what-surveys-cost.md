# 1270. N1270 and N1271: two stalls that are the price of N1110 and N1112

No answer is wrong. N1270 is fixed, except for [N1330](1330-what-is-left-of-n1270.md). **N1271 is open,** and its test in `surveys::` is expected to fail.

## N1270: a block that a full member has missed, beside a dead member

**How it showed.** In a story at 4+2, written against [the survey](1110-a-half-committed-write-outlasts-two-moves.md#the-fix). Server 0 has no room for a block's record, the other five commit the block, and one of them dies. The next holder's read of
the block waited: `a_block_that_a_full_member_has_missed_is_read_beside_a_dead_one`. Without surveys it ends (`it_is_without_surveys`).
On real processes, `lab/promises/strict.py --only full_and_dead` broke P36, which had held since [H8](0148-a-full-server-and-a-dead-one.md).

**Cause.** Only four members confirm the version, so they list the block, and its rewrite needs five with room. They cannot tell this from a run in which one of the four lies and the write is half committed.

**Fix** (`client/early_read.rs` and `client/settle.rs`). The full member is alive, and can say that it holds nothing above the version. It is the fifth witness.

1. The check of an early read counts a member that reports the version that was read *or a lower one*, with nothing pending.
2. On full disks, a listed block that has been written gets that check in place of its rewrite, as [a listed hole](0150-a-false-list-on-full-disks.md) did already. That is not tried during a move.
3. If the check of a run fails, the blocks of which some member has reported something higher are rewritten. The others are checked once more without them, and are rewritten only if that fails too.

Members, surveys and formats do not change.

### Why it is safe

Say that the read has returned V. The rewrite has two purposes.

*No higher version B of an older generation may appear.* That is the early read's own count, which uses neither the lists nor the surveys. At one moment, m+1 fenced members hold nothing above V, committed or pending. B's pieces can then be at the 2f − 1
members that are not counted, at f that have lied to the check and at f that fail later. Those are fewer than m. Each source takes one more witness. The count never uses that a member has V itself: one that is below V could adopt V just before its report, and would hold no more
and no less of B for it.

- N643 is the former liar, for which the count allows.
- In N801 and N1110, m correct members hold B. In N1010 and N1112, former liars have committed it. Each of those reports B as pending or as committed once it is correct, and is not counted. Whoever has lied to the lists or the surveys does not matter.
- In N1276, sources hold B. Every source counts as a server that may hold it.
- A move after the check gives nobody B, since a successor needs m pieces too.

*No later read may return less than V.* The read has made V complete, so m members have said that they have committed it. That is all that an acknowledged rewrite would show. A server that has told a client of a commit, and later goes on without
it, has lost data, and is faulty until it has recovered. If it counted as correct, the next liar could undo any acknowledged write, and a rewrite too.

**Tests.** The first story was expected to fail, and passes. `missed_blocks::` has 8+4, the steward, more blocks than a survey lists, a leftover beside a missed block, a commit during the check, and two liars in turn. The mutants are
`early_read_needs_the_very_version`, `early_read_ignores_commits`, `written_blocks_are_never_doubtful` and `doubtful_runs_fail_as_one`. On real processes, `full_and_dead` holds P36 again. Its overwrites still wait, as H8 says.

**Cost.** Only for a client that has met a full server. A listed block with few pending versions waits 3 s for its rewrite if its check fails, and its neighbours up to 3 s more for each stretch. A block that passes is not rewritten, so a version that few members
hold is left to the collection, and the next close may list it again. Nothing was timed.

**Considered, and not built.** A list could name the committed version for which it has a block, which changes the wire format. Or the closer could ask the listers alone, but the one correct lister may be the next liar.

## N1271: three sources and one liar at 8+4

**How it showed.** In a story at 8+4. Three moves have not ended, no source is dormant, and one member sends no list. The close waits: `a_volume_is_opened_at_8_4_beside_three_sources_and_a_member_that_sends_no_list`.
By counting, it also waits beside four such sources if everybody answers.

**Cause.** The closer now counts every such source as one that may hide a commit ([N1112](1112-three-liars-that-confirm-in-turn.md#the-fix)). It is [N1113](1113-two-sources-and-two-liars-stop-a-close.md) with one more source and one liar less, and ends in the same ways.
A source that made surveys too would cure both. That was not tried, since members answer no request of a source.
