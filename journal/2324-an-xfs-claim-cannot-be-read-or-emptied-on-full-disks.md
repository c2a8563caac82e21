# 2324: On full disks an XFS claim cannot be mounted, so neither read nor emptied

**Found by** an independent test of the API and the CSI driver, by a model.

**Open.** The cause was read in the code, and the fix below is an untried proposal.

`an_xfs_claim_cannot_be_read_or_emptied_on_full_disks.py`. P35, P36. `mount` fails with ENOSPC until somebody else makes room. Nothing is lost.
**Likely cause.** mkfs zeroes the log, `Bridge::fallocate` turns every zeroing into a hole, and so the log's writes need new blocks. ext4's journal is thin too (`lazy_journal_init`), which set off entry 2100.
**Fix.** Allocate the log (`NO_HOLE` for `ZERO_RANGE`). A replay may still need new blocks.

**Test.** `lab/reproducers/finds/api/an_xfs_claim_cannot_be_read_or_emptied_on_full_disks.py`, which is expected to fail.
