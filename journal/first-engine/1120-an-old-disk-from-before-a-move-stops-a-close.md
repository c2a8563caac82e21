# 1120. N1120: an old disk from before a move keeps a lost block from being overwritten

**Open.** It is a further price of [N971](0971-a-commit-that-a-former-liar-has-hidden.md), and a stall. No answer was wrong.

**How it showed.** Seeds 600007151 and 600009246 failed at 4+2: a call never ended. In each, one member has committed a write, and another then gets a disk from before a move that has ended. A third is a liar, which falls silent.
That is beyond the bound, and the write is left with three pieces. The simulator excuses such a block only until a new holder overwrites it, and that holder never got its lists.

**Cause.** The old disk shows no handover for the move, so its member is overdue and sends no list. A handover ends only after the member's resyncs. One of those never ends, since only three peers are at or below
the member's version: the fourth has committed the lost write, and the fifth is silent. So the close hears four members, and needs five. The overwrite would let the member catch up, but waits for the close.
With the refusal of an overdue member taken out, both seeds and the story pass.

**Seed 1700103055** showed it again at 4+2. Servers 4 and 8 have committed a write, and server 2 has it pending. Server 7 then gets a disk from before the group's moves, beside the liar 5, which later falls silent.
That is two faults, and leaves three pieces. Server 7 answers every closer with `TryAgain`, and the four other correct members send their lists. With that refusal taken out from the overwrite on, the seed passes.
With N1130's count taken out instead, it still fails.

**Within the bound** the story stalls in the same way if the silent member is only cut off. It ends when that member is back.

**Tests,** in `beyond_the_bound::`. `also_if_that_disk_is_from_before_a_move` is expected to fail, and so are the two seeds, in `first_seeds.rs`. The seeds' schedules may change with the protocol.
With a disk from after the move the holder overwrites the block. So it does once the old disk has been emptied, or the liar is correct again. The simulator excuses nothing new.

## Considered, and not built

- To let a member list that has found its disk stale. A former liar with a hidden commit can have such a disk too, so N971's argument would have to be made again.
- To end a handover without the resyncs of blocks in which the member is only behind. That looks like the cure, since a handover is about the member's own versions. But the same flag lets a close do without
  the sources, and a mistake there brings a dead write back.
