# 2209: Two liars in one rack fill an empty cluster

**Found by** an independent test of the guards against faulty peers, by a model, on real processes.

**How it showed.** The first write to an empty cluster got ENOSPC. That took two lying servers of one rack that claimed no slots, although no group had both.

**Cause.** Groups write past at most f tiny servers, and those were counted as servers of the whole cluster.

**Fix.** They are counted by failure domain.

**Cost.** One rack whose disks are all less than half as large as any other no longer limits the cluster. Its groups write past it once it is full, and are degraded until their shards have moved.

**Test.** `two_servers_of_one_rack_that_claim_no_slots_stop_no_write`.
