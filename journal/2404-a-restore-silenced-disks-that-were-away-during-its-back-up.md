# 2404: A restore silenced disks that were away during its back-up

**Found by** an independent test of the fixes to restores, by a model, on real processes.

**How it showed.** Two disks were not mounted during the back-up, and were back before the restore. A volume stayed closed, with every server on its own disk.

**Cause.** The manager learned the disk's newest tenure ([2011](2011-a-disk-that-is-put-back-after-a-restore.md)), but left its earlier one marked as absent.

**Fix.** When it learns a tenure, it takes the disk's word on the earlier ones too.

**Test.** `a_restore_silences_disks_that_were_away_during_its_back_up.py`.
