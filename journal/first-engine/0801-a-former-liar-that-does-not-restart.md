# 0801. N801: a former liar that does not restart helps a read to miss a half-committed write

**How it showed.** In a story at 4+2, written after the fix of [N643](0643-a-former-liars-hidden-piece.md). Servers 0 to 4 hold a dead write B, and 0 to 2 have committed it. Server 3 hides B from a close that does not hear server 4,
so nobody lists the block. Server 3 then answers truly again, in the same process. Server 2 lies next, and reports the old value as 3, 4 and 5 do. The holder reads that value, and then B, once the members have compared their disks.
No two servers are faulty together, and none loses data.

**Cause.** A close leaves B to the reads if m − f members have committed it. The other 3f members, of which f were liars, and f later liars are 4f. That is m at 4+2 and 8+4, and too few at the other codes.

A former liar that restarts does no harm: only 3f of its peers can be below B, so it does not catch up without it. Nor is there any once a cycle of anti-entropy has finished B.

## The fix

A correct member has committed B, so B has had m+f tags. Only f members can lack it, and only f can hide it from one read. A write that a close has ruled out is at few members. So the read can tell the two apart.

1. Each report says whether the member has a pending version of an older generation than the volume's. The highest pending rank would not do, since a newer unfinished write hides the older one.
2. A read returns an older generation's version only if 2f+1 members have committed nothing higher, and have no such pending version.
   Or else 4f+1 must have committed nothing higher, whatever they have pending: all but 3f members have committed B. Otherwise it hears more members, and finishes B. A probe does not call such a block a hole.
3. A member whose position has a source can have caught up below B, beside a liar. So it keeps placeholders and inherited ranks of older generations too, and reports them in the same way, until the source is dropped.
   It is never one of the 4f+1.
4. The reads of the steward, and the holder's of listed blocks, are exempt. Their rewrite outranks B, and nobody else reads meanwhile. An early read has its own check.

The rule only withholds answers. f liars cannot stall a read with it, nor can they beside f members that a close has not heard, and no report leads to a rewrite.

**Tests.** `so_does_one_that_stops_lying_without_a_restart` failed before the fix. `half_committed::` has the variants: 8+4, a sharer, a reader, a standby, a newer unfinished write, a move, a successor without room, and an unwritten block.
The mutants are `reads_pass_over_older_writes`, which is the old rule, `one_liar_shows_an_older_write`, `newer_writes_hide_older_ones`, `too_few_deny_a_commit`, `older_pending_writes_stop_reads`,
`successors_deny_a_commit`, `successors_forget_older_writes` and `older_inherited_ranks_are_not_reported`.

**A first version had only the count of 2f+1.** Seed 0 of the hostile search then stalled. A lying holder could leave a write pending everywhere, open the volume again, and report its close without the rewrite. Readers of that block would have
waited until it was detached. The count of 4f+1 cures that (`nor_does_a_holder_that_skips_its_rewrites`).

**What was left** is [N1110](1110-a-half-committed-write-outlasts-two-moves.md), after the sources are dropped.

## What it costs

- A report grows by one byte for each block, within `stonework-data/8`. A read of a block that the present generation has written is as before. Nothing was timed.
- A read of an older block waits while m members are silent, lie, or know of an older write above it, unless 4f+1 answer that are no successors. At 8+2 and 16+4 that is fewer than m,
  so only many moves at once can add a wait. With nothing left over from a close, reads beside 2f dead members go on as before. So do they beside the leftovers of f members
  (`nor_do_leftovers_beside_2f_dead_members`). At 4+2, two members with leftovers beside two dead ones make the read wait.
- **N802.** Successors count towards those m. If three holders of a dead write are replaced at once at 4+2, and a close passes over the fourth, the block cannot be read until the move ends or the block is written.
  `a_block_is_read_beside_three_successors_with_placeholders` is expected to fail. The reader cannot tell this from a run in which the three sources have committed B.
- Any pending version counts at a successor, also one of the present generation ([N1111](1111-an-unfinished-write-beside-successors.md)).
- By reading, a successor with an inherited rank counts in every lower block of that volume, and its scans leave out no extent. That lasts until its source is dropped.
- By counting, if a lying holder reports a close without its rewrites, readers of those blocks need those 4f+1. At 4+2 they wait while two members are silent, lie or are successors.

## Changed tests

| test | change, and why |
|---|---|
| `commits_at_sources::` with more than two sources, `forgotten_record::` where the sources are not dropped | Their first read meets N802, and is left out. The attack is the same. The move then ends, and the read must still return the old value. |
| `claim_beside_dormant_sources` in `hidden_writes::` | For the same reason it asserts that the close has ended, in place of a first read. |
| the scripted liars that hide a write | They hide the new flag too. |
| the closer of `lab/fuzz/tests/hostile.rs` | It settles listed blocks as the product's closer does. `Call::Rewrite` is now only for blocks that no close has listed. |

## Considered, and not built

- The closer could compare the members' digests of the volume, and treat each block as listed in which m+f do not agree. Its cost would grow with the volume, and blocks in which one member merely lags would be rewritten.
- The holder could demand m+1 equal reports, or m members that have compared their disks since the fence, before it returns an older generation's version. Reads beside 2f dead members would then wait after every takeover, until that comparison.
