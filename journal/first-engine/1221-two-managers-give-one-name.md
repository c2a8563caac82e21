# 1221. N1221: two managers that know nothing of each other give one name

**Open.** It is what [1220](1220-a-name-waits-for-its-last-volume.md) leaves of N1051.

**How it shows.** In a test of the manager. After a first back-up, the admin replaces all servers by new ones, makes `v` on those, and makes a second back-up. A manager starts on the first back-up, beside the first servers, and the admin makes another `v`.
A manager then starts on the second back-up, beside the new servers. `v` means the volume that had the name first, until a server or a host shows the other's record. Nobody has deleted either, and both are whole.
The name then means nothing, or stays with the volume that was attached by it. It does not turn to the other.

The same follows if the first copy knows the other servers, and they are away. It also follows if no server had heard of the first naming, or had kept it, when the second was made.

**Why there is no fix.** The second manager hears every server that it knows. All that it sees is as if its predecessor had died just after the first back-up, and there it must let the admin make `v`. The third manager also hears every server that it knows.
All that it sees is as after a plain restart, and there `v` must mean its volume. No node is heard by both, so no record and no rule can tell either of them.

A manager could give no name while any server that it knows is away. That would narrow the case and not end it, and one dead server would stop every `create`. It was not built.

**A second reading.** The argument holds where the two copies know no server in common, so no fix can end this bug. It does not cover the cases in which the last manager knows the other volume's servers and they are away.
Any correct server that has reported to both managers begins a recovery, and `resume` then waits for all that are in a group which the manager knows. So those cases need a forced `resume`, or two managers that have heard no correct server in common.
A manager could narrow them by giving no name, and attaching none from an earlier term, until most of the servers that it knows have reported. That would stop `attach` for a volume whose own servers are all well.
It was [built and taken out again](1380-attempts-to-narrow-n1221.md). What stayed is that a manager which was forced on gives no name until it has heard most *groups*.

**Tests.** `a_name_means_its_last_volume_though_two_copies_share_no_server` and `a_name_means_its_last_volume_though_the_first_is_on_servers_that_seemed_idle` are expected to fail.
