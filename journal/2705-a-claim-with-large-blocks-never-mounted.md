# 2705: A claim with large blocks never mounted

**Found by** an independent test of recent changes to the CSI driver, by a model, on real processes.

**How it showed.** A volume with blocks of 64 KiB was interrupted as it was formatted, and again as it was emptied. It then had no mark, and was not blank.

**Cause.** The first version of [2395](2395-a-claim-never-mounts-after-a-plugins-restart-on-full-disks.md) discarded in steps from 4 KiB on, and so cut large blocks. Only its second pass made holes of those, and that removed the mark first.

**Fix.** The steps begin at 64 KiB, and the block with the mark is the last to go.

**Cost.** None.

**Test.** `lab/reproducers/finds/api/a_claim_with_large_blocks_never_mounts_if_its_emptying_is_cut_short.py`.
