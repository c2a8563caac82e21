# 2706: A grown volume gets ENOSPC beside empty servers

**Found by** an independent test of the fixes to the manager, by a model, on real processes.

**How it showed.** On nine small servers, an open volume of one group was resized and filled. All its data went to the first group, and it got ENOSPC with three disks empty (P71, P38). It showed with disks of 64 and 128 MiB, and not in one run with 200 MiB.

**Cause.** The room ahead had given the old share all the room of its six servers. Each new group had one of those, so it got no quota, and nothing moved quota between the shares of one volume.

**Fix.** A volume gives its spare space back, as it would for a neighbour, if a server of a new group has less than that free. Its next need raises the lowest quotas first.
At first it did so only beside a full server. On disks of 200 MiB it then still took only 781 MiB, where one that was made large took 941. Now both do.

**Cost.** Such a growth pauses the guest for a change of logs.

**Tests.** `a_grown_volume_on_small_disks_uses_its_new_groups`, `a_grown_volume_levels_a_room_ahead_that_takes_most_of_its_first_servers`, and `lab/reproducers/finds/suspects/a_grown_volume_gets_enospc_beside_empty_servers.py`.
