# 4502: A shared log's leftover rows slept until a restart

**This bug is fixed.**

**Found by** an independent test of the servers, the store and the logs, by a model. After rot in three journals in turn, with the health `ok` after each, an ended shared log's rows stayed on the disks, and nothing showed. Later the volume got a sharer, and the three servers restarted cleanly. The close never ended, and they were accused with `certain` evidence.

**The cause** (only read, and not proved). A member ignored a shared log's rows unless the record was shared, and removed them only if it had them in memory. `SharedLog::load` later took every row for the present log's.

**The fix.** That of [4203](4203-an-ended-logs-entries-came-back.md), whose two checks cover shared logs too. The finder's script held afterwards.

**The test.** Those of 4203, which do not use a shared log. The finder's script is not in the project.
