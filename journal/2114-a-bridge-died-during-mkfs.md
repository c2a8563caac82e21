# 2114: A bridge died during mkfs

**Found** by an independent test of the CSI driver and the gateway, by a model. The new claim never mounted, since it was neither blank nor formatted.

**Cause.** The fix of 2106 empties the volume through its bridge, which was dead.

**Fix.** If that fails, the plugin empties it over a connection of its own. It uses the address at which it found the volume blank, which ends with the attachment, so it cannot erase a later host's data. A staging that succeeds costs no more.

**Test:** `a_claim_whose_bridge_dies_in_mkfs_never_mounts.py`.
