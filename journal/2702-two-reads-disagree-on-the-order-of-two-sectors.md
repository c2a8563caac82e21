# 2702: Two reads disagree on the order of two sectors

**Found by** a model that compared the documents. The README promises linearizable reads of a block (P2), and SAFETY argued that only by sector in shared mode. A story of the simulator shows the difference. On real processes, with two or eight writers and four readers of one block, it showed once in 6,167 reads, and with the fix not in 6,824.

**How it showed.** Two sharers write different sectors of one block, while two others read it. Each read returns only the write that the other lacks. All four requests overlap, and no acknowledged write is missed.

**Cause.** Each sector is a register of its own. A read settled the entries that it was told of, and did not ask again for the other sectors.

**Fix.** A read of a block whose sectors come from several writes asks again until it finds the same entries twice, which is a double collect. It does without that if a quorum has named them all in its first round, or if one entry covers all that it reads of the block.
If the block keeps changing for a second, the reader has the log closed, and returns the block as that close has left it. So writers cannot starve it.

| option | why not |
|---|---|
| Ask again without a limit | Sharers that keep writing sectors starve the read, which breaks P7 and P10. |
| Always ask twice | It breaks P14. |
| Writes that carry the whole block | They would need consensus, or would undo each other's sectors (P78). |

**Cost.** Such a read takes at least one more round if it meets a write in flight, a member that lags or lies, or entries too large for the first answer. One of a block that never rests takes a second and a close.
With no manager it gives up after four seconds, as in [2302](2302-a-dead-sharers-write-lands-on-a-later-acknowledged-one.md), and is then linearizable only by sector.

**What remains** is [2840](2840-a-write-of-a-block-lands-beneath-one-of-its-sectors.md).

**Tests.** `two_reads_of_a_block_agree_on_the_order_of_two_writes_of_its_sectors` with the mutant `collects_once`, and `a_writer_that_keeps_changing_a_sector_does_not_detain_a_reader_of_its_block`.

**Fixed since** by [3020](3020-a-shared-write-announces-itself.md). `two_reads_of_a_block_agree_on_the_order_of_two_writes_of_its_sectors` now also plays without a manager.
