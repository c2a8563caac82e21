# 2111: e2fsck made a corrupt lost+found

**Found** by an independent test of the CSI driver and the gateway, by a model. A pod had removed `lost+found`. Its claim was expanded and staged on full disks, and never mounted again.

**Cause.** A full check makes that directory anew, without the journal. Its entry and inode were overwrites, and landed. Its block was new, and was refused.

**Fix.** `e2fsck` gets a configuration that tells it to leave the directory missing, and so no longer reads `/etc/e2fsck.conf`.
A check that writes nothing would never clear the flag for errors. Making the directory through the kernel would upset the database that removed it.

**Test:** `an_ext4_without_lost_and_found_never_mounts_after_full_disks.py`.
