# 2106: A failed mkfs spoiled its claim

**Found** by an independent test of the CSI driver, by a model. A claim that was first used as the disks filled never mounted.

**Cause.** A part of the file system was written, and only an empty volume is formatted.

**Fix.** After its own `mkfs` has failed, the driver discards the whole volume, which it knows to have been empty. A crash at that moment still leaves a volume that is refused.

**Test:** `a_claim_first_used_on_full_disks_never_mounts.py`.
