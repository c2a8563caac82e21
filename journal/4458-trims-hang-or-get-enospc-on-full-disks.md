# 4458: Trims hang or get ENOSPC on full disks

**This bug is open.** No fix was tried.

**Found by** two independent tests, of the data path and of clients' recorded requests, by models. A volume of 1 TiB was trimmed whole and then rolled back on full disks, and its next trim got no answer. And after a deposition on full disks, a trim of whole blocks got ENOSPC, though it had taken effect, when a later write to one of them was in flight.

**The cause** (only read, and not proved). The charge for a rollback takes the index's size from the present root, which was empty, so the holder cannot reserve two rewrites of the snapshot's index. After a deposition, `Backlog::repeat` repeats only each block's newest change, and that write's refusal takes the older trim with it.

**The proposed fix.** Work out the charge from each snapshot's own root, and repeat a trim for the blocks whose newer write is refused.

**The test.** `trims_hang_after_a_rollback_on_full_disks.py` and `a_trim_of_whole_blocks_gets_enospc_after_a_deposition.py`, in `lab/reproducers/finds/open/`.
