# 0120. L20: a joining member and an old disk caught up from each other

**How it showed.** At 4+2, two members missed a Commit, one was restored from an old copy, and one lied or was restored too. A member that joined in a
move caught up from those four, the old disk then caught up from it, and a read returned the older value. Without the move the same faults only stall.

**Cause.** A member answers its peers before it has caught up, as it must after a power cut. The 2f that missed a write and f+1 faults are m at 4+2.

**Fix** (`member/witnesses.rs`). Pages of digests and listings say whether their sender has caught up. Where 3f+1 ≥ m, a joining member with a source
needs m peers that have, or else m+1 witnesses, of which the source may be one. A source's page only names the extents in use, so it reads no disk.
A source that was itself still joining has missed everything, and is no witness. It remembers that in its metadata.

**Tests.** Two of `move_beside_an_old_disk::` fail without the fix. `beyond_the_bound::` expected the stale value, and now demands the right one.
The mutants are `joiner_believes_old_disks` and `joiners_are_witnesses`.

Random runs with f+1 faults [now have moves too](0830-moves-beyond-the-bound.md).

**Cost.**

- A new wait, at 4+2. If the source and one member are both silent, and another member restarts before the joining one has caught up, then neither catches up on a block with an unfinished write
  until one of the two answers. With the source up, such a group recovers. No server need be faulty for this, so it is within the bound. `nor_does_an_unfinished_write_keep_them_waiting` is expected to fail.
- Formats: `Digests` has `is_caught_up`, and a listing has `behind`. A source answers `ListDigests`.

**No cure exists for that wait in a block with an unfinished write.** The joining member hears four peers at version A, of which one has yet to catch up, and another has B pending. It hears neither the source nor the fifth peer. In one run B was never revealed. In the other, B was
acknowledged by the source, the fifth peer, the restarted peer and a liar, and the restarted peer has since been restored from a copy. The joining member and the restarted peer see the same in both, and nobody else answers. The first
run wants them to report A, and in the second that is a stale read. The second has f+1 faults, but an old disk must catch up before it answers.

**In other blocks the wait is gone.** Any m peers are enough if none of them has anything above the joining member's version, committed *or pending*.

- A complete version B has had m+f tags, so at most f of the m peers are in positions that gave none, and f+1 may be faulty. That leaves one, since m ≥ 3f+1 > 2f+1. It holds B or has committed a higher version, and so lists that.
- That peer may have joined since, or have recovered from a loss. If 2f correct servers had committed B by then, it could not overlook them all, and has caught up on B. With fewer, nobody can adopt B, so B became complete on later
  tags, and the count applies to those. (One whose source stood in can overlook 2f, but only if that source did not hold B, or it holds B itself.)

Within the bound m peers were always enough, so this touches only what happens with f+1 faults. It also made two special cases needless: a round waits for no further page, and no unwritten block is doubtful.
`a_member_restarts_while_a_dead_server_is_replaced_beside_a_silent_one` was expected to fail, and passes. `one_pending_piece_is_enough_to_hold_the_joiner_back` has the schedule without slack. The mutants are
`quiet_peers_are_too_few`, `every_page_is_quiet` and `every_listing_is_quiet`. No format changes.
