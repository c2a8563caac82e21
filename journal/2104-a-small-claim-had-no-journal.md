# 2104: A small claim had no journal

**Found** by an independent test of the CSI driver, by a model. A claim that had begun with 5 MiB never mounted again after a killed bridge.

**Cause.** `mkfs.ext4` makes no journal below 8 MiB, and growth adds none.

**Fix.** A claim with a file system gets at least 16 MiB, which counts against the tenant's quota. No smaller volume is formatted.

**Test:** `a_claim_that_began_small_does_not_survive_a_killed_bridge.py`.
