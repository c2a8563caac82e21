# 1314. N1314: most servers hid a revocation

**Fixed.** It broke P58. It is the part of [N1313](1313-a-copy-without-groups-trusts-most-servers.md) and of [N1311](1311-new-groups-helped-a-revoked-admin.md) that a count of servers can mend.

**How it showed.** A cluster has seven servers and no volume, and four confirm an admin's revocation. The manager starts on a copy from before that. It hears the other three, and one of the four that hides the revocation.
It serves the revoked admin, though nobody has forced it on. It also did so if a true admin had forced it on, and had added more servers than were away.

**Cause.** A state without groups trusted its list of admins once it had heard most of its servers. Two majorities may share only a liar, new servers count towards a majority, and a group that confirms may be a small minority.

**Fix.** Such a state also demands that at most two of its servers are unheard. A revocation that a group has confirmed is with 2f+1 correct servers, which is at least three. So is one that most of six servers or more have confirmed, beside one liar.
If the copy knows those three, the manager hears one of them before it serves the admin. For the admin that the manager's key has vouched for, nothing changes.

**Tests.** `a_liar_does_not_help_a_revoked_admin_on_a_copy_from_before_the_first_volume` fails without the fix. `new_servers_do_not_help_a_revoked_admin_on_a_copy_from_before_the_first_volume` was expected to fail, and passes.
[The tests of a new cluster](1312-the-first-groups-helped-a-revoked-admin.md) with up to two dead servers still pass. A new cluster on etcd was also played by hand, with its leader killed again and again before its first volume.
Beside three dead servers of nine the volume was refused, with the hint to use the manager's key, and beside two it was created without that key.

**Cost.** If the manager restarts or another takes the lead before the first volume, and three servers or more stay away, no change and no token is taken until they are back, or until `resume --force --manager-key FILE`.
Before, that needed half of the servers to stay away. `a_new_cluster_goes_on_beside_three_dead_servers_with_the_managers_key` plays it.

## What was not taken

- **Waiting for every server.** One dead server would then call for the manager's key. N1313's test would still fail, since its manager hears all that it knows.
- **Confirming a revocation only once every server has it.** No admin could then be revoked beside a dead server, and a copy that knows only a liar would still serve that admin.
- **The same limit for the first volume of a vouched admin.** By reading, that would end what is left of N1311. But a new cluster would have to remove its absent servers for good, if it has three,
  and `the_first_groups_do_not_help_a_revoked_admin` demands that the volume is created while six of 13 are away.
