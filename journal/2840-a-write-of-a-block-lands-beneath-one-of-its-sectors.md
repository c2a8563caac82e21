# 2840: A write of a block lands beneath one of its sectors

**Found by** the model that fixed [2702](2702-two-reads-disagree-on-the-order-of-two-sectors.md), by reasoning, and then shown in the simulator. It has not been seen on real processes.

**How it shows.** A sharer's write of a block is slow. Another sharer writes one sector, and reads the old block with that sector. A later read has the first write, but for that sector.
So the first write is after the second by the first read, and before it by the later one (P2). Each sector is linearizable, no acknowledged write is missed, and the block ends as if the two had been made in turn.

**Cause.** The first write has taken the lower timestamp, and no member hears of it before the read.

**Open: no fix without consensus.** Suppose that overlapping writes and reads of a block were linearizable. Let A write sectors 0 and 1, let B write 1 and 2, and let each then read the block. Both would learn who was first, so the block would solve consensus,
as Herlihy showed for multiple assignment. No protocol does that and always ends, if a node may crash and messages may take any time. Stonework's only consensus is the manager's close.

| option | why not |
|---|---|
| Close the log at each read of a block with a partial write | Each write of a sector would pause all sharers, and such reads would need a manager (P14, P43). |
| The reader stores the whole block as it has read it | That undoes the slow write, which will be acknowledged (P1). |
| Members refuse an entry below one that was read | If only some refuse, a reader may have returned it, so only a close can say whether to repeat it. It changes the protocol, and every race would need a manager. |

**Test.** `a_write_of_a_block_and_one_of_its_sector_have_one_order`, which is expected to fail.

**Fixed since** by [3020](3020-a-shared-write-announces-itself.md). The tests keep their fault, and assert the promise.
