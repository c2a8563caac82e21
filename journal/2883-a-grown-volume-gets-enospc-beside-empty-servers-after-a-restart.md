# 2883: A grown volume gets ENOSPC beside empty servers after a restart

**Found by** an independent test of the fixes to the manager, by a model, on real processes.

**How it showed.** A volume on small disks was grown, and the manager restarted before its holder had changed logs. The guest got ENOSPC with three of nine disks empty (P71).

**Cause.** The fix of [2706](2706-a-grown-volume-gets-enospc-beside-empty-servers.md) keeps its wish for the holder's room only in memory. A cure would derive that from the record.

**Open.** The cause was read in the code, and no fix has been tried.

**Test.** `lab/reproducers/finds/suspects/a_grown_volume_gets_enospc_beside_empty_servers_after_a_restart.py`, which is expected to fail.
