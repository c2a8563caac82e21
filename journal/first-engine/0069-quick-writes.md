# 0069. A write in one round

**The problem.** A write took two rounds, 24 messages and 12 syncs, and the second round carries nothing but a secret and some MACs. An unsafe
trial that answered the guest after the first round cut a lone write's median from 700-905 µs to 423-528. [QUICK-WRITES](0101-a-quick-write-was-destroyed.md) has the rules
that make it safe. They come from a model of one block. This is what had to be decided around them, and what the model had not seen.

**Why all n.** With n-1, the member that was left out and one liar deny the write, which is f+1. To a closer that cannot hear the others, that looks just like a write
that reached too few. So a silent server switches quick writes off for its groups, and the gain is that of a healthy group.

**Keeping readers out.** The design had the manager start a new generation, without quick writes, whenever a reader or a standby is attached. That deposes the holder, or needs
a way for a running holder to change generation. But readers already wait until the holder reports its close. So the holder simply does not report while it writes quickly,
and the manager only tells it that it has company. The safety of the rule is then local to the holder: a manager that is wrong, or restored, can delay a reader
and cannot admit one. The price is that quick writes do not start again when the reader has gone.

**The mark** is the stamp's lowest bit, so that no version, note or slot grew. Any client can set it, and members must bear that in any case.

**How many versions a report names.** A block can have any number pending, and an answer must be bounded. The highest alone is wrong: a later write that reached
three members would hide the acknowledged one below it. Waiting for the last Commit before each write of a block would put the second round back into a database's log. So reports
name four, and the holder lets no write be overlapped by more than three.

**Reads of the holder.** The first plan kept the write's lock until its Commit and made reads take locks. Now the lock goes at the acknowledgement, and a read looks into a separate
table of acknowledged writes. It waits only for those that were acknowledged before it, so a hot block cannot starve it.

**When the Commit leaves.** With the next Prepare to the same server, after 100 ms, or when a read needs it. A read does not take it along, since that would make a read's turn sync.

**What the simulator found,** with an ambush that kills a holder between the acknowledgement and the Commit, and then takes disks and seats away in turn:

- *"Whole" came too early* (12 of 40,000 seeds lost an acknowledged write). A member with an old disk was whole a tick before it had pulled the quick version. The next disk was rolled back on that word, and
  those two and a liar refuted the write. That is the stated loss at f+2 faults, but nobody could see that the first fault had not ended. Making "whole" wait would let one silent liar
  keep a correct member from ever being whole. So a member reports that it is unsure, `status` is not `ok` meanwhile, and the same report takes the grace from a dead peer.
- *A stall within the bound* (1 of 40,000). I had let a newcomer count its predecessor's denial only in its first incarnation, to be careful. After a power cut in a move, with one old disk,
  neither newcomer could become sure. The care was needless: a newcomer that lacks an acknowledged write has lost a disk, and the false denial is that one fault's.
- The wait after a crash is met in 0.25% of seeds, which are all storms. We had called it rare, and [the audit](0071-the-second-audit.md) met it in its first run of crashes beside a liar. The simulator excuses it only while the disks show such a version and a faulty server is still there.

Each rule has a story and a mutant: `OF_QUICK_WRITES` in `xtask/src/mutants/list.rs`.

## On and off

Six servers and a gateway on one 8-core machine, with 1 GiB in 16 volumes, all cached. Three machines ran each setting twice, in turn, for 10 s a row. They had noisy neighbours, so the tails say
little, and no row is within the bounds. The median of the six runs, and their range:

| | off | on |
|---|--:|--:|
| a lone 4 KiB write, median, µs | 1,091 (800-1,267) | 526 (432-904) |
| the same with a server stuttering | 1,076 (926-2,099) | 854 (548-1,348) |
| the same with a server silent | 978 (860-1,922) | 1,038 (802-2,279) |
| the main load at 1,000 a second, I/Os per CPU-second | 1,152 (709-1,587) | 1,484 (857-1,848) |
| at 10,000 | 2,473 (2,120-2,821) | 2,703 (2,237-3,077) |
| its writes' median, µs | 4,336 (2,697-7,438) | 2,692 (1,918-5,267) |
| at 10,000 with a server stuttering, I/Os per CPU-second | 2,466 (2,065-2,518) | 2,421 (2,082-2,803) |
| its writes' median, µs | 4,557 (3,727-9,716) | 7,264 (2,484-21,692) |
| its writes' p99.9, ms | 40 (24-101) | 56 (19-258) |
| at 10,000 with a server silent, I/Os per CPU-second | 2,665 (2,434-2,839) | 2,671 (2,294-3,004) |
| 4 KiB writes flat out, a second | 34,066 (22,977-43,882) | 34,849 (27,151-41,611) |
| 1 MiB writes, a second | 651 (511-801) | 661 (540-857) |

On a quiet 16-core share of one machine, the same cluster, three runs each in turn, of 7 s a row. All three runs are given:

| | off | on |
|---|--:|--:|
| a lone 4 KiB write, median, µs | 1,536, 1,369, 1,302 | 935, 818, 779 |
| the main load at 1,000 a second, I/Os per CPU-second | 795, 899, 1,003 | 956, 1,148, 1,247 |
| at 10,000 | 1,922, 2,006, 2,076 | 2,005, 2,117, 2,184 |
| with a server stuttering | 1,677, 1,867, 1,846 | 1,787, 1,930, 1,917 |
| its writes' median, ms | 5.7, 5.0, 5.1 | 5.1, 3.7, 3.8 |
| its writes' p99.9, ms | 16, 15, 16 | 27, 22, 18 |
| with a server silent, I/Os per CPU-second | 2,154, 2,178, 2,208 | 2,153, 2,243, 2,190 |
| its writes' p99.9, ms | 131, 168, 74 | 26, 121, 139 |

They take 40 to 50% off a lone write, and 4 to 22% off the CPU, so they are on by default. **Beside a stuttering server they make the writes' tail worse,** probably since a write waits as long
again for the last member. Neither setting holds the bounds at 10,000 a second, nor comes near 6,000 I/Os per CPU-second. The tail beside a silent server is far too long either way, and we do not know why.
