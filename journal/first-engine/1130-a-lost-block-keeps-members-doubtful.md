# 1130. N1130: at 8+4, a lost block keeps members doubtful, and so cannot be overwritten

**Open.** It is a further price of [N1010](1010-two-liars-that-confirm-in-turn.md), and a stall. No answer was wrong.

**How it showed.** Seed 3600200049 failed at 8+4: a call never ended. Two members lie, and in the end fall silent. During a move, a third member's disk rots, and that member takes a new incarnation.
That is beyond the bound, and a half-committed write is left with seven pieces. The simulator excuses such a block only until a new holder overwrites it, and that holder never got its lists.

**Cause.** All ten correct members and the source answer the closer. With two members unheard, it can allow for one doubtful server, and the active source is that one. The resyncs of the lost block never end. So, by reading, the members that wait for them
neither make their handovers nor finish comparing since the new incarnation, and are doubtful too. The overwrite would end those resyncs, but waits for the close. With the count of doubtful servers taken out, the seed passes.

**It needs no move.** In two more seeds at 8+4, restarts make the members doubtful. In each, the two liars fall silent, and a third fault leaves a lying writer's half-committed write with seven pieces.
The closer hears all ten correct members, and finds all ten doubtful. With the count of doubtful servers taken out, both seeds pass.

- In seed 3702061848 the group never has a source. Server 7 gets an empty disk, and servers 1, 12 and 6 then restart on their own disks. No member is doubtful in the volume's other group.
  It is enough to take the count out from the overwrite on. With N1120's refusal taken out instead, the seed still fails.
- In seed 702040485 the block has two such versions, each committed at one member. All ten correct members restart, one of them on an old disk, and none has compared everything since.

The second fails with "messages or timers went on without end", only because its stall is a busy one. The members keep trying to repair both versions, each time with the Fetches of [N835](0835-invented-versions-at-the-widest-code.md), at a steady 83,000 requests in a simulated second,
with a tick of 5 ms. So the limit of 3 million events comes after 20 s, before the call's own limit. With a limit of 60 million, the run fails because the overwrite never ends.

**Two restarts are enough.** In seed 5100001604, which has since taken another course and passes, at 8+4 and with surveys, server 7 gets an empty disk beside two liars, which destroys a lying writer's half-committed write. Server 11 later restarts on its own disk.
Their lists show that those two have compared nothing since, and that the other eight correct members have missed both starts. So all ten are doubtful. With the count of doubtful servers taken out, the seed passes.
That seed has passed since [N1331's fix](1331-four-stranded-commits-are-adopted.md), which changed the members' turns and is no cure of this bug. CI still replays it.

**How long it lasts,** by reading. Until one of the two silent members answers.

**Tests.** `a_lost_block_is_overwritten_at_8_4_in_seed_3702061848` and `a_lost_block_is_overwritten_at_8_4_in_seed_702040485`, in `first_seeds.rs`, are expected to fail. Seed 3600200049 has taken another course since [N1460's fix](1460-attempts-on-the-false-commit.md), and must pass. So no test shows this bug during a move.
Only the last fails with surveys, so the other two run without. It still passes with the count of doubtful servers taken out. The seeds' schedules may change with the protocol. The simulator excuses nothing new.

**Considered, and not built.** A member could list the blocks whose resyncs have not ended, and count as having compared all the rest. The closer would then rewrite those blocks. But that changes what a comparison and a handover
promise to a close, and a mistake there brings a dead write back. To list lone commits and change nothing else does not help this seed ([N1112](1112-three-liars-that-confirm-in-turn.md#three-earlier-cures)).
