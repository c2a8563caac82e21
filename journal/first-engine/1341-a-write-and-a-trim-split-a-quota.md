# 1341. N1341: a holder's write and its trim split its quota

**Open.** It is a stall. No answer was wrong, and no fix has been tried.

**How it showed.** Seed 5200004591 failed at 4+2: a call never ended. The run's quota is 8 KiB, and the server's budget 48 KiB. The holder has closed its generation, and has a write of one block and a trim of that block's whole extent in flight.
Four correct members have the write. Server 4 has lost it with an old disk, has recovered, and gets the trim first. The liar then falls silent.

**Cause,** by the trace and by reading `member/quota.rs`. The trim is charged 384 KiB. A host's first request may exceed its quota, but no second one is admitted beside it, and no overdraft passes that limit. So server 4 refuses the write, which needs its tag,
and the other four refuse the trim. Only one member says `OverQuota`, and the steward is not called. No survey is running.

The default quota is 256 MiB, or 65,536 versions. Whether a correct host can split that was not tried.

**Test.** `a_write_and_a_trim_of_one_holder_end_in_seed_5200004591` is expected to fail.

## Three other seeds of the same search, which ran 30,900

- **5100006425** is [N1120](1120-an-old-disk-from-before-a-move-stops-a-close.md), beyond the bound. Beside a liar, server 3 starts on an old disk just after a move has ended, which destroys a block. It is then replaced, and as a source it refuses every closer.
  It does not become dormant, presumably because too few members can get in sync on that block. So the overwrite waits. The seed passes since [N1333's fix](1333-two-stranded-commits-after-moves.md), which changed its course.
- **5100009807** was stopped after some six minutes, with 20 GB of memory. That was the simulator's own cost ([N1350](1350-a-long-trim-exhausted-the-simulator.md)), and the seed now passes.
- **5100001604,** at 8+4, is [N1130](1130-a-lost-block-keeps-members-doubtful.md), which describes it.
