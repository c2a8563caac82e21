# 4475: A set just after two servers hang stops its guests' reads

**This bug is open.** No fix was tried.

**Found by** an independent test of what a platform uses, by a model. Two servers hung, and a tenant asked for a set of snapshots in the 4 s before the manager had missed them. The set was called off after 15 s, but its guests could not read until a server was back.

**The cause** (only read, and not proved). The request trusts the present liveness and fences every volume, and calling the set off cannot take a fence back.

**The proposed fix.** Let a fence stop only a holder's writes, and only the proposal that ends the log stop its reads, which changes a format. Asking for fresh answers before the fence would only narrow the window.

**The test.** `a_set_just_after_two_servers_hang_stops_its_guests_reads.py`, in `lab/reproducers/finds/open/`.
