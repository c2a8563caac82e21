# 1470. N1470: placeholders use up a member's budget, so it cannot vouch

**Open.** It is a stall, and a further way into [N1365](1365-a-dead-and-a-full-member-during-a-first-move.md). No answer was wrong.

**How it showed.** Seed 3810309271 failed at 4+2: a call never ended. The run's quota is 16 KiB, so a volume's budget is 32 KiB. Servers 2, 4 and 7 have committed a write, and server 3 has it pending. A trim of that block's whole extent is unfinished.
Server 1 catches up on an old disk, and the liar falls silent. That is two faults, but the write keeps its four pieces. Server 7 has restarted, and cannot catch up either. The steward's read of the block waits, and so do all who wait for its close.

**Cause.** Server 1 stores 85 placeholders for the trim, which take all of the volume's budget: `allows_placeholder` leaves nothing free. A Vouch for the write needs room for one pending piece there, so server 1 refuses it, also to itself.
The write then has four tags, and finishing it takes five. Adopting it takes four reports, since new keys have raised the group's epoch, which counts like a move ([N1333](1333-two-stranded-commits-after-moves.md)).
The steward has no quota, but its read waits for the two members that are catching up.

The seed passes under the mutant `adoption_ignores_moves`, and if placeholders may take only half of the budget. Either run is the same as the failing one until server 1 meets that write.

**[N1376's fix](1376-a-false-commit.md) is not the cause,** though the seed passes without it. The same three correct members then commit the write, and the writer takes the liar's word for the fourth. The run takes another course from there.
In the stall, no write waits for a commit.

**How far it reaches,** by reading. It ends when the silent member answers. With the default quota it takes about 131,072 placeholders in one volume, which is twice what one writer may leave unfinished. It was not tried at that size, nor within the bound.

**Test.** `a_close_ends_beside_a_member_that_is_full_of_placeholders_in_seed_3810309271` is expected to fail. The seed's schedule may change with the protocol.

**A cure that was tried on this seed alone, and not kept.** Half of the budget for placeholders ends this stall. But a member would then keep one rank for the whole volume sooner, which is [L8's price](0108-a-dead-sharers-write.md),
and real pending versions could still use the budget up.

## Other seeds of the same search

- **3810320787,** at 4+2, is [N1120](1120-an-old-disk-from-before-a-move-stops-a-close.md). Beside a liar, server 2 starts on an old disk after a move has ended, which destroys a half-committed trim. It then refuses every closer. With that refusal taken out, the seed passes.
- **2810201340,** at 8+4, is [N1130](1130-a-lost-block-keeps-members-doubtful.md). Beside two liars, server 8 starts on an old disk, which destroys a block. The closer gets the lists of all ten correct members, and still waits.
  With the count of doubtful servers taken out, the seed passes. Its trace is the same without N1376's fix.
- **810800809,** at 4+2, is N1120 too. Beside a liar, server 7 starts on an old disk after a move has ended. It fails without N1376's fix as well, and passes with that refusal taken out.
- **810806836,** at 4+2, is [N1277](1276-three-sources-that-have-committed.md). A block is destroyed beyond the bound, and the close then waits beside three sources, of which two are dormant, and a silent liar.
  It fails without N1376's fix as well, and passes under `all_heard_holders_may_be_sources`.
