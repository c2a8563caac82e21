# 2395: A claim never mounts after a plugin's restart on full disks

**Found by** an independent test of the fixes of the CSI driver, by a model.

`a_claim_never_mounts_after_a_plugins_restart_on_full_disks.py`: 3 of 3, 13 s; the control holds. **Not caused by a change**; a gap in 2106 and 2114.

Promise: P186, and KUBERNETES.md: "If `mkfs` only fails, the driver empties the volume and tries again."
The plugin gets SIGTERM while `mkfs` waits for room. `mkfs` outlives it (`KillMode=process`), fails half done, and nobody erases. With room again, every staging says "has no ext4 file system".
Cause: only the stack of `Node::mount` knows that the volume was blank.

**Fix.** `mkfs` now works on a file in memory. The volume's first block gets a mark, the rest is copied, and one write replaces the mark with the superblock.
Any staging that finds the mark empties the volume first. That replaces both ways of erasing of 2106 and 2114, and covers a host's crash too.

**Options.** A mark in the last block could be forged by a file's contents once the file system has grown. XFS has a mark of its own, but ext4 has none. A mark at the manager would change its format.

**What failed.** The first version emptied the volume with one discard. The kernel cuts that into pieces of 4 GiB less a sector, so some blocks were zeroed in two parts and did not become holes. The volume was then refused as not blank.

**Cost.** 64 MiB of memory while an XFS is made. Its log has that size too, where a volume of 1 TiB had 512 MiB. A plugin that is stopped amid the copy ends only when its writes do.
The script waited for the program `mkfs`, which now ends at once. It waits for the device's writes instead, and still fails on the old code.

**Test.** `lab/reproducers/finds/api/a_claim_never_mounts_after_a_plugins_restart_on_full_disks.py`.
