# 2100: e2fsck lost a journal on full disks

**Found** by an independent test of the CSI driver, by a model. A pod on ext4 was restarted while the servers were full, and all its synced files were gone.

**Cause.** Staging let `e2fsck` replay the journal. The replay's writes were refused, and it emptied the journal all the same. Its exit status comes too late to help.

**Fix.** The kernel replays, in a mount before the check. If it cannot, the staging fails and the journal stays. That costs one more mount after a crash.

**Test:** `a_pod_restarted_on_full_disks_loses_its_synced_files.py`.
