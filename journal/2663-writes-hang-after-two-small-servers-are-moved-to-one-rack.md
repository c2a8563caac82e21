# 2663: Writes hang after two small servers are moved to one rack

**Found by** an independent test of the operator's tools, by a model, on real processes.

**How it showed.** Two members of a group had less than half the others' disks, and `server move` put them into one rack. A guest that filled its volume got no ENOSPC and no answer.

**Cause.** [2209](2209-two-liars-in-one-rack-fill-an-empty-cluster.md) counts the small servers of one rack once, since no group has two of them. After `server move` a group has, and its quotas outgrew both.

**Fix.** A server is written past only if each of its groups has at most f members like it.

**Cost.** None.

**Tests.** `two_tiny_members_of_a_group_are_believed_even_in_one_rack`, and `writes_hang_after_two_small_servers_are_moved_to_one_rack.py`.
