# 2883: A grown volume gets ENOSPC beside empty servers after a restart

**Found by** an independent test of the fixes to the manager, by a model, on real processes.

**How it showed.** A volume on small disks was grown, and the manager restarted before its holder had changed logs. The guest got ENOSPC with three of nine disks empty (P71).

**Cause.** The fix of [2706](2706-a-grown-volume-gets-enospc-beside-empty-servers.md) keeps its wish for the holder's room only in memory. A cure would derive that from the record.

**Fixed** by [one rule](3360-one-rule-says-who-may-be-refused-room.md): a starting manager finds such volumes in their records.

**Test.** `a_grown_volume_uses_its_new_groups_though_the_manager_restarts`.
