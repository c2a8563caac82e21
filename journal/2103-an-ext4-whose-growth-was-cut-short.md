# 2103: An ext4 whose growth was cut short

**Found** by an independent test of the CSI driver, by a model. After full disks or a killed bridge amid a staging, every later one failed with "Resize inode not valid".

**Cause.** `resize2fs` has no journal on an unmounted file system, and rewrites the resize inode and the descriptors in place.

| option | verdict |
|---|---|
| Grow only while mounted | It needs `CAP_SYS_RESOURCE`, which a plugin may lack. |
| An undo file | It would be on the host that has died. |
| `e2fsck -fy` afterwards | It answers yes to anything, and a large growth moves blocks. |
| Format with `meta_bg` and no resize inode | Chosen. Growth then only appends, and the superblock comes last. |

On image files, random halves of a growth's writes were applied, at four pairs of sizes. `e2fsck -pf` and a second growth ended clean in 19 of 48 trials with the old options, and in all 48 with the new.

**Cost.** An ext4 that the driver has not made grows only while mounted.

**Tests:** `an_ext4_that_grows_on_full_disks_never_mounts_again.py` and `an_ext4_whose_node_dies_as_it_grows_never_mounts_again.py`.
