# 1130. N1130: at 8+4, a lost block keeps members doubtful, and so cannot be overwritten

**Open.** It is a further price of [N1010](1010-two-liars-that-confirm-in-turn.md), and a stall. No answer was wrong.

**How it showed.** Seed 3600200049 failed at 8+4: a call never ended. Two members lie, and in the end fall silent. During a move, a third member's disk rots, and that member takes a new incarnation.
That is beyond the bound, and a half-committed write is left with seven pieces. The simulator excuses such a block only until a new holder overwrites it, and that holder never got its lists.

**Cause.** All ten correct members and the source answer the closer. With two members unheard, it can allow for one doubtful server, and the active source is that one. The resyncs of the lost block never end. So, by reading, the members that wait for them
neither make their handovers nor finish comparing since the new incarnation, and are doubtful too. The overwrite would end those resyncs, but waits for the close. With the count of doubtful servers taken out, the seed passes.

**It needs no move.** Seed 3702061848 failed in the same way, in a group that never has a source. Servers 10 and 11 lie, and fall silent. Server 7 gets an empty disk, which is a third fault, and leaves a lying writer's
half-committed write with seven pieces. Servers 1, 12 and 6 then restart on their own disks. The ten correct members all send their lists, and the closer finds all ten doubtful in the lost block's group, and none in the volume's other group.
With the count of doubtful servers taken out from the overwrite on, the seed passes. With N1120's refusal taken out instead, it still fails.

**How long it lasts,** by reading. Until one of the two silent members answers.

**Tests.** `a_lost_block_is_overwritten_at_8_4_in_seed_3600200049` and `a_lost_block_is_overwritten_at_8_4_in_seed_3702061848`, in `first_seeds.rs`, are expected to fail. The seeds' schedules may change with the protocol. The simulator excuses nothing new.

**Considered, and not built.** A member could list the blocks whose resyncs have not ended, and count as having compared all the rest. The closer would then rewrite those blocks. But that changes what a comparison and a handover
promise to a close, and a mistake there brings a dead write back. To list lone commits and change nothing else does not help this seed ([N1112](1112-three-liars-that-confirm-in-turn.md#three-cures-that-were-built)).
