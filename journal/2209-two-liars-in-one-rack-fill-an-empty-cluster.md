# 2209: Two liars in one rack fill an empty cluster

**Found by** an independent test of the guards against faulty peers, by a model, on real processes.

**How it shows.** The first write to an empty cluster gets ENOSPC. That takes two lying servers of one rack that claim no slots, although no group has both.

**Cause.** Groups write past at most f tiny servers, and those are counted as servers of the whole cluster, not as racks.

**Open.** An untried fix is to count failure domains.

**Test.** `two_servers_of_one_rack_that_claim_no_slots_stop_no_write`, expected to fail. It passes if only one of them lies.
