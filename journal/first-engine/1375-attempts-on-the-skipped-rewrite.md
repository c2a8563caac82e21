# 1375. Attempts to break the fix of N1270

Somebody who had not written [that fix](1270-what-surveys-cost.md) looked for lost data or a wrong answer in a block that a close has checked and not rewritten. **None was found that the fix has caused,** but [an older bug](#a-false-commit) showed. The stories are in `skipped_rewrites::`.

| attempt | result |
|---|---|
| The check misses a dead write at 2f servers. The full members get room, its Prepare comes late, and f other servers lie and try to finish it. At 4+2 and 8+4. | Every late Prepare is refused, and the block keeps its value. |
| At 4+2, any two of an empty disk, a restart, a move and a liar follow such a close, each at one of three positions. The group is in sync before each. | The block keeps its value in all 144 stories. |
| The full member still lacks the value after the close. | It is not in sync, and gets its piece once it has room. |
| In the first epoch at 4+2, two servers commit a dead write and are away while a third loses it. | That server is not in sync until the write is finished, so no two commits are stranded. |
| The same, but those two lie in turn during three recoveries. That is two faults at once. | The check misses the write, and a later liar has it adopted. The same happens without a full member, since the lists miss it too. This story was not kept. |
| All other stories, with every closer made to believe that a member is full. | No wrong answer. Two failed, by reading because of the closer's one more read: one counts those reads, and in the other each takes 10 s. |

**By reading.** The check of a written block hears all servers but f, as the lists do, and sees commits too. So whoever can hide a higher version from it can hide that version from the lists.
A liar that says that it is full gains only delay. A member below the version that was read is fenced, and would report a claim of the steward's like any other pending version, so early and spared reads may count it at every code.

## A false commit

Servers 0 to 2 have committed a dead write. Server 3 tells the closer's read that it has too, and goes on without a restart. The check passes. Server 2 lies next, two moves end as in [N1110](1110-a-half-committed-write-outlasts-two-moves.md),
and the block changes under its holder: `nor_the_check_that_takes_its_place`.

The fix is not the cause. The same lie undoes a rewrite (`a_false_commit_does_not_undo_a_rewrite`), and any acknowledged write, without a close, a move or a full disk (`a_write_is_read_that_a_former_liar_has_falsely_acknowledged`).
Those two also need the Commit to miss servers 4 and 5, while the check needs only that the members have not compared their disks.

No two servers are faulty together, so these are wrong answers within the bound. They are [N1376](1376-a-false-commit.md). A sync check ends the danger: `it_is_after_a_sync_check`.
