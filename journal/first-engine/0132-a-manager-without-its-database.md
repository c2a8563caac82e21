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

**Forcing.** That admin could still run `resume --force`, and then delete volumes or add hosts. Even without forcing it could add servers of its own, and remove true ones. On a copy without groups it could do anything, at once.

Now one rule covers these. Until the manager has heard more than half of the groups, which then have shown it [every confirmed revocation](0540-acknowledged-before-it-was-safe.md), it takes no change from an admin, and no token that one has made. A state without groups counts servers instead.
The one exception is an admin for whom the manager's own key has vouched, by `resume --force --manager-key FILE`. Whoever has that key can sign anything anyway. To let that key force the manager on for *all* admins was not taken, since the thief would only have to wait for it.

The tests are `control_plane.py revoked-admin-forces`, `a_revoked_admin_cannot_force_a_manager_on_an_old_copy_that_hears_no_server`, and their neighbours in `tests/revocations.rs`.

**A copy from before the first server.** Such a manager has nobody to wait for, and has the state of a new cluster after a restart. So both now wait until a server reports, or the manager's key vouches for an admin.
`a_revoked_admin_adds_no_server_to_a_copy_from_before_the_first_server` was expected to fail, and passes. The price is that command, in an installation whose manager restarts or loses the lead between its first change and its first server.

**What is left.** A copy from before the very first change is, byte for byte, what `init` has left. Its manager hears no server, and an admin in its file asks to add one. In a new cluster it must agree, and after that admin's revocation it must not.
Only a secret beside the admin's key could tell the two runs apart, which every installation would then have to give. `a_revoked_admin_adds_no_server_to_a_copy_from_before_the_first_change` is expected to fail.

**Tests that changed.** `a_token_lets_one_key_in_for_a_while_and_no_other` and `a_revoked_admin_loses_its_open_connection_and_its_tokens` restart a manager without servers, and now vouch for their admins. Their assertions are the same.
The test of forcing no longer demands that the thief's `resume` succeeds, and its assertion is the same. `a_revoked_admin_makes_no_other_admin_while_the_servers_are_away` has the manager's key vouch for the thief, so that it still gets that far.
The true admin is vouched for where it acts without the servers: in the tests' forced `resume`, in `hostile_schedules`, `any_mixture_of_faults_keeps_the_rules_and_ends_even_and_ok`, `a_server_that_was_added_again_to_an_old_copy_keeps_its_key_and_its_shards`, `a_manager_that_may_be_on_an_old_copy_calls_no_server_drained` and `revoke-shrinks`.

**Cost.** While most groups have not reported since the start, every change needs the manager's key once, even adding or draining a server. The control protocol has one more request. A new admin can be added only in the manager's file. With etcd, the manager that `init` has set up must be the first to start. Whoever writes a manager's files by hand must make `new-cluster` too.
