# 0132. S2: a manager without its database trusted itself

**How it showed.** A manager starts with its key and an empty `data_dir`. A revoked admin, whose key is still in `admins`, calls before any server and makes a new admin, which outlives the recovery.
Or a gateway calls before any server, is told that its key is unknown, and takes every guest's disk away.

**Cause.** An empty database was taken for that of a new cluster.

**Fix.** An empty database is recovering. `init` leaves the file `new-cluster` in `data_dir` when it makes the manager's key, and only a manager that finds that file founds a cluster. `resume` is refused
until somebody has shown a signed record, with or without `--force`. A state without groups asks a node that names an attachment for its proof, however long the manager has run.

A file was chosen over a database that `init` creates, because a new cluster may begin in etcd, which `init` knows nothing of.

**Tests.** `control_plane.py revoked-admin` and `empty-manager`, and `a_manager_without_a_database_obeys_no_admin_until_a_server_has_shown_its_records`. The tests and the lab's scripts that start a manager without `init` now make the file.

**The same on an old copy.** If no server reported for 4 s, an admin that was revoked after the copy could make another admin, for good. Now nobody makes an admin, or gives one a new key, until more than half of the groups are up to date.
The test is `a_revoked_admin_makes_no_other_admin_while_the_servers_are_away`.

**What is left.** That admin can still run `resume --force`, and then delete volumes or add hosts until a server reports. The manager has nothing by which to tell it from a true admin whose servers are gone for good, short of taking `--force` away.
`a_revoked_admin_cannot_force_a_manager_on_an_old_copy_that_hears_no_server` is expected to fail.

**Cost.** While most groups have not reported since the start, a new admin can be added only in the manager's file. With etcd, the manager that `init` has set up must be the first to start. Whoever writes a manager's files by hand must make `new-cluster` too.
