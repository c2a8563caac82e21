# 2396: A claim whose gateway dies in mkfs never mounts elsewhere

**Found by** an independent test of the fixes of the CSI driver, by a model.

`a_claim_whose_gateway_dies_in_mkfs_never_mounts_elsewhere.py`: 2 of 2, 16 s; the control holds. **Not caused by a change**.

Promise: the same sentence. The manual excepts only a host's crash, and here host, plugin and bridge live.
The gateway dies, the volume is detached, `mkfs.xfs` gets EIO, and both ways to erase need the ended attachment. The next node finds a half-made XFS: "Structure needs cleaning", for good.
Cause: as in 1. A durable mark "being formatted, never handed to a pod" would cover both, and the host's crash.

**Fix.** That of [2395](2395-a-claim-never-mounts-after-a-plugins-restart-on-full-disks.md).

**Test.** `lab/reproducers/finds/api/a_claim_whose_gateway_dies_in_mkfs_never_mounts_elsewhere.py`.
