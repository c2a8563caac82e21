# 2112: An expanded ext4 did not mount on full disks

**Found** by an independent test of the CSI driver and the gateway, by a model. No pod could read or delete its files, though its journal was clean.

**Cause.** `resize2fs` needs new blocks, and its failure failed the staging.

**Fix.** The file system is checked again, and mounted at its old size. It grows at a later staging or expansion. That costs a second check after a failed growth.

**Test:** `an_expanded_ext4_cannot_be_read_or_emptied_on_full_disks.py`.
