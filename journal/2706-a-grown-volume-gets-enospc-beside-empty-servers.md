# 2706: A grown volume gets ENOSPC beside empty servers

**Found by** an independent test of the fixes to the manager, by a model, on real processes.

**How it showed.** On nine small servers, an open volume of one group was resized and filled. All its data went to the first group, and it got ENOSPC with three disks empty (P71, P38). It showed with disks of 64 and 128 MiB, and not in one run with 200 MiB.

**Cause.** The room ahead has given the old share all the room of its six servers. Each new group has one of those, so it gets no quota, and nothing moves quota between the shares of one volume.

**Open.** The cause was read in the code, and no fix has been tried.

**Test.** `lab/reproducers/finds/suspects/a_grown_volume_gets_enospc_beside_empty_servers.py`, which is expected to fail.
