# 2395: A claim never mounts after a plugin's restart on full disks

**Found by** an independent test of the fixes of the CSI driver, by a model.

**Open.** The cause was read in the code, and the fix below is an untried proposal.

`a_claim_never_mounts_after_a_plugins_restart_on_full_disks.py`: 3 of 3, 13 s; the control holds. **Not caused by a change**; a gap in 2106 and 2114.

Promise: P186, and KUBERNETES.md: "If `mkfs` only fails, the driver empties the volume and tries again."
The plugin gets SIGTERM while `mkfs` waits for room. `mkfs` outlives it (`KillMode=process`), fails half done, and nobody erases. With room again, every staging says "has no ext4 file system".
Cause: only the stack of `Node::mount` knows that the volume was blank.

**Test.** `lab/reproducers/finds/api/a_claim_never_mounts_after_a_plugins_restart_on_full_disks.py`, which is expected to fail.
