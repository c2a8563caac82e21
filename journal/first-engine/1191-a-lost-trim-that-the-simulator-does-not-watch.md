# 1191. N1191: two faults destroy a trim in blocks that the simulator does not watch

**The simulator is fixed, and the product is unchanged.** It is a stall beyond the bound, of a kind that the simulator excused only in other blocks. No answer was wrong, and the trim was never acknowledged.

**How it showed.** Seed 3700246457 failed at 4+2 with "messages or timers went on without end". A sharer trims a long range, which includes all 1,024 blocks of extent 34. Servers 1, 4, 5 and 7 give tags, and so does the liar 2.
Only server 1 commits before a new holder fences the sharer. Server 7 then gets an old disk, and the liar falls silent. That is two faults, and leaves the trim with three holders.

**Cause.** A member takes a trim from its peers only if m of them hold it, like any other version. So servers 3 and 7 cannot vouch for it, and nobody can finish it. The closer has its lists, but its reads of those blocks never end.
Servers 3 and 7 have both restarted, and cannot catch up on those blocks, so they refuse every scan of the volume. The holder's request for the status of two other extents thus has three answers, and waits too.

The stall is a busy one, since the members try to repair each block by itself. The limit of 3 million events comes after 20 s. With a limit of 60 million, the run fails because that request never ends.

The simulator excuses a block that was destroyed beyond the bound, until a new holder has overwritten it. But it judged only the few blocks of its plan, and extent 34 lies between those. So it found no lost block, and overwrote none.
As a trial, it judged that extent too. It found 1,022 blocks destroyed, a new holder overwrote them in 90 ms beside the silent liar, and the run passed every check.

It differs from [N1120](1120-an-old-disk-from-before-a-move-stops-a-close.md) and [N1130](1130-a-lost-block-keeps-members-doubtful.md) in that the overwrite works.

## The fix of the simulator

After every sync it now judges every block that a server has committed. A loss within the bound fails the run in any of them. A block that was destroyed beyond the bound is excused until a new holder has overwritten it, and that must work.
This widens an excuse, so it is listed for [a second reader](1100-changed-tests-and-their-second-reader.md).

To judge each block by itself made 600 seeds take 1.7 times the CPU time. So a block is passed over if the one before it is sound, and no disk tells the two apart. That took about 1.2 times, on a busy machine. Both ways gave the same digest for those seeds, and for this one.

**Tests.** `a_status_ends_beside_a_lost_trim_in_seed_3700246457`, in `first_seeds.rs`, now passes. With N1190's fix alone it still failed. `a_loss_within_the_bound_is_found_in_a_block_that_the_plan_does_not_name` tests the check itself.

**What remains.** Two faults can still destroy a half-committed trim, and the stall lasts until its blocks are overwritten. Nothing more is promised beyond the bound, so no test is expected to fail. The other checks of the disks, of convergence
and of closed blocks, still look only at the blocks of the plan.

## Considered, and not built

- To take a trim from fewer than m peers, since it has no data to decode. A close counts on a version with fewer than m holders never coming back, so that would bring dead trims back.
- To repair a run of blocks with one Vouch, or to rest after a repair has failed, as [N835](0835-invented-versions-at-the-widest-code.md) suggests. That would quieten the stall, and not end it.
