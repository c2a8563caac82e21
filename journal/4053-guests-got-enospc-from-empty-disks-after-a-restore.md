# 4053: Guests got ENOSPC from empty disks after a restore

**Found by** an independent test of the manager, by a model.

**How it showed.** After `resume --force` beside two dead servers in different groups, a write failed with 4.8 GiB free.

**Cause.** Both relearned servers had the capacity 0. Two are too many to count as undersized, so both limited their groups.

**Fix.** A server whose size is unknown limits no quota (4041).

**Cost.** Such a server may be promised more than it has. When it reports, the loans on it are recalled, as for one that has shrunk.

**Tests.** `two_servers_whose_sizes_are_unknown_leave_their_groups_room`.
