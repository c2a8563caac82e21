# 1390. The rest of N1311: servers that missed the first volume

**Fixed, until the next recovery.** It breaks P58.

**How it showed.** The manager starts on a copy from before the first volume and before an admin was revoked, while the servers that know of that are away. A true admin forces it on, adds more servers than are away, and creates a volume.
The revoked admin is then served ([N1311](1311-new-groups-helped-a-revoked-admin.md)).

**Cause.** A state without groups waits for [all of its servers but two](1314-most-servers-hid-a-revocation.md). A state with groups counted only those, so the first volume ended the wait.

**Fix.** If the first volume is made while more than two servers are unheard, the manager enters them in the table in which a recovery keeps its unheard servers. They leave it when they have shown their records, or are removed.
While more than two of them have not reported, only the admin that the manager's key has vouched for is served. The table is on disk, so that holds after a restart. No format changes.

The rule applies only if no recovery has begun since the first volume, which that volume's id tells. A server that has reported does not count, since each new server is in that table for a moment if the cluster has ever recovered.

**Tests.** `a_first_volume_on_new_servers_does_not_help_a_revoked_admin` was expected to fail, and passes. `nor_does_that_volume_help_after_a_restart` fails without the fix.
`idle_servers_that_miss_a_recovery_hold_up_no_admin` and `servers_that_join_at_once_hold_up_no_admin` each fail without one of the two exceptions.

**Cost.** A new cluster that needed the manager's key for its first volume, since three servers were away, now needs it after each restart too, until all but two of those are back or removed.
`a_cluster_needs_the_managers_key_only_while_three_servers_have_missed_its_first_volume` plays both ways out. [One other kind of cluster](1395-three-liars-held-up-every-admin.md) can pay the same.

**What is left.** A further recovery, while those servers are still away, ends the doubt. A restore begins one, and so does anyone who shows the manager a record that it has lost.
`a_first_volume_and_a_further_recovery_do_not_help_a_revoked_admin` is expected to fail. There is also [a moment when those servers return](1395-three-liars-held-up-every-admin.md).

**An attempt that was not kept.** The first form counted every unheard server that no group had ever named, which also held through recoveries. But a cluster with a few small volumes has many such servers, and after any recovery without three of them
every admin was refused. `control_plane.py old-copy-reuses-id` failed for that. To tell the two cases apart takes a mark of its own in the database, which is a change of format.
