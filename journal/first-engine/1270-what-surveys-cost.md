# 1270. N1270 and N1271: two stalls that are the price of N1110 and N1112

No answer is wrong. N1270 is fixed, except for [N1370](1370-what-is-left-of-n1270.md). **N1271 is open,** and its test in `surveys::` is expected to fail.

## N1270: a block that a full member has missed, beside a dead member

**How it showed.** In a story at 4+2, written against [the survey](1110-a-half-committed-write-outlasts-two-moves.md#the-fix). Server 0 has no room for a block's record, the other five commit the block, and one of them dies. The next holder's read of
the block waited: `a_block_that_a_full_member_has_missed_is_read_beside_a_dead_one`. Without surveys it ends (`it_is_without_surveys`).
On real processes, `lab/promises/strict.py --only full_and_dead` broke P36, which had held since [H8](0148-a-full-server-and-a-dead-one.md).

**Cause.** Only four members confirm the version, so they list the block, and its rewrite needs five with room. They cannot tell this from a run in which one of the four lies and the write is half committed.

**Fix** (`client/early_read.rs` and `client/settle.rs`). The full member is alive, and can say that it holds nothing above the version. It is the fifth witness. Members, surveys and formats do not change.

1. The check of an early read counts a member that reports the version that was read *or a lower one*, with nothing pending.
2. At 4+2 and 8+4, while a member says that it is full and the group has no source, a listed block that has been written gets that check in place of its rewrite, as [a listed hole](0150-a-false-list-on-full-disks.md) did already.
3. That check must count all servers but f. [The first form of this fix](#a-cure-that-was-undone) lacked this rule.
4. If the check of a run fails, the blocks of which some member has reported something higher are rewritten. The others are checked once more without them, and are rewritten only if that fails too.

### Why it is safe

Say that the read has returned V, and that B is a higher version of an older generation. At one moment, the counted members are fenced and report nothing above V, committed or pending. B can then be at the servers that are not counted, at f that have lied to the check,
and at f that lie or get an old disk later. Servers that have lied earlier, however many in turn, add nothing: each reports what it has once it is correct, and is not counted. Every source is one of the uncounted, and a later move gives nobody B.
The count never uses that a member has V itself, nor that it is really full.

B must not be *decoded*, which takes m of those servers. Nor must it be *adopted*, which takes 3f+1 of them and no pieces ([N1331](1331-four-stranded-commits-are-adopted.md), [N1335](1335-a-drop-that-the-members-have-not-heard-of.md)).

| code | m | adoption | an early read leaves uncounted | with 2f liars | rule 3 leaves uncounted | with 2f liars |
|---|--:|--:|--:|--:|--:|--:|
| 4+2 | 4 | 4 | 1 | 3 | 1 | 3 |
| 8+2 | 8 | 4 | 2 | **4** | 1 | 3 |
| 8+4 | 8 | 7 | 3 | **7** | 2 | 6 |
| 16+4 | 16 | 7 | 4 | **8** | 2 | 6 |

So the first form would still allow an adoption, by this count, at every code but 4+2. With rule 3 it allows none. The codes without surveys do not have N1270, and go on rewriting.

*In its first epoch, a group whose f is 1 adopts on three reports.* That would take two servers that have committed B, while the four others know nothing of it. But four correct members have then held B, so two have lost it. There has been no move.
And a member that has lost data is the one fault until it is in sync, by when its peers have finished what they have committed. The lists rest on the same argument.

*No later read may return less than V.* The read has made V complete, so m members have said that they have committed it. That is all that an acknowledged rewrite would show. A server that has told a client of a commit, and later goes on without
it, has lost data, and is faulty until it has recovered. If it counted as correct, the next liar could undo any acknowledged write, and a rewrite too.

*What a skipped rewrite leaves.* Up to 2f stranded commits can stay, and with them the stalls [N1332](1331-four-stranded-commits-are-adopted.md#n1332-the-stall-that-is-left) and N1334. That takes f unheard servers and f liars, which could as well keep the block off the lists.
More than f liars in turn during one catch-up can still add up, as in [N931](0931-old-answers-in-a-long-catch-up.md).

**Tests.** The first story was expected to fail, and passes. `missed_blocks::` has 8+4, the steward, more blocks than a survey lists, an ended move, an empty disk and an old one, a leftover beside a missed block, a commit during the check, and two liars in turn.
In `no_member_adopts_four_stranded_commits_that_a_check_has_missed`, the check misses all that it can, and two more liars follow. That block is lost under `adopts_stranded_commits`.
At 4+2, no story got two stranded commits past the check, since in those of N1333 and N1336 other members report a piece or a placeholder: `no_check_passes_over_a_stranded_write_that_a_counted_member_knows_of`.
The mutants are `early_read_needs_the_very_version`, `early_read_ignores_commits`, `written_blocks_are_never_doubtful`, `checks_ignore_adoption` and `doubtful_runs_fail_as_one`.
On real processes, `full_and_dead` held P36 in four runs of four. Its overwrites still wait, as H8 says.

**Seeds.** 6,000 seeds over all codes ran with every closer made to believe that a member is full. None gave a wrong answer. In two, 643 at 4+2 and 246 at 8+4, a call never ended, and both pass without that belief.
There one or two members report a pending version and f are silent, so the check fails after its 3 s. But those seeds run the manager's clock so fast that its two minutes for a close are 1.9 s, and it fences each holder first.
Both pass if the check gives up after 0.3 s. So did 2,900 further seeds with that belief and that limit.

**Cost.** Only beside a member that says that it is full. A listed block with few pending versions waits 3 s for its rewrite if its check fails, and its neighbours up to 3 s more for each stretch. A block that passes is not rewritten, so a version that few members
hold is left to the collection, and the next close may list it again. Nothing was timed.

**Considered, and not built.** A list could name the committed version for which it has a block, which changes the wire format. Or the closer could ask the listers alone, but the one correct lister may be the next liar.

### A cure that was undone

The first form had no rule 3, applied at every code, and came while adoption took 3f reports. It ended the stall, in the story and on real processes, except during a move and beyond 4,096 blocks.

**Why it was undone.** The check shows that no higher version can be *decoded*. The rewrite also keeps such a version from being *adopted*, which takes no pieces. At 8+4 the check can miss five members that have committed one, and two later liars
make seven reports, which are enough for adoption. With one full member, the close then left [N1331](1331-four-stranded-commits-are-adopted.md)'s block as it was, and the block was lost. A liar can say that it is full.
`nor_after_a_close_beside_a_full_member` failed with that form.

**What held.** Stories at 4+2, 8+2 and 8+4 gave no other wrong answer. In them, a version that only m − f members had committed outlasted further liars, empty disks and moves, and a dead write that the check had missed did not come back.
Nor did the other stories or 7,800 seeds give one, when every client was made to believe that it had met a full server. In four of those seeds a call did not end in time, in two of them also without the cure. The causes were not found.

**Why it was not brought back at once where f is 1.** There the check can miss two members, one uncounted and one that lies, and a later liar makes the three reports that adoption takes. So the cure is sound only if two members can never have committed a write that nobody can decode.
By reading, old and empty disks cannot bring that about, since a recovery leaves no room for a liar. But moves that have ended can: [N1333](1333-two-stranded-commits-after-moves.md). That story loses its block without the cure too, since its liar keeps the block off the lists.
The cure was not run against it, and no story shows a loss at 4+2 that only the cure brings. But it would skip the one rewrite that ends the danger, so the stall stayed. N1333 and N1335 have since been fixed.

## N1271: three sources and one liar at 8+4

**How it showed.** In a story at 8+4. Three moves have not ended, no source is dormant, and one member sends no list. The close waits: `a_volume_is_opened_at_8_4_beside_three_sources_and_a_member_that_sends_no_list`.
By counting, it also waits beside four such sources if everybody answers.

**Cause.** The closer now counts every such source as one that may hide a commit ([N1112](1112-three-liars-that-confirm-in-turn.md#the-fix)). It is [N1113](1113-two-sources-and-two-liars-stop-a-close.md) with one more source and one liar less, and ends in the same ways.
A source that made surveys too would cure both. That was not tried, since members answer no request of a source.
