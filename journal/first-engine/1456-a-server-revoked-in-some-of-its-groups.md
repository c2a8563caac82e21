# 1456. N1456: after a recovery, a server is revoked in only some of its groups

**How it showed.** It was found while tracing [1455](1455-what-the-world-takes-for-a-broken-rule.md), in 2 of 6,000 seeds. A server was revoked, and before that was confirmed the manager started on an older copy. The recovery found the new
records of some of the server's groups, and not of the others. Those were signed anew with the old key, which stayed a member until the server was replaced. A second `revoke` changed nothing in them, and was confirmed.

**Cause.** One group's record gave the server's entry the key that nobody has, and the manager then took the server for revoked everywhere. Servers refuse the grants of a revoked key, but a member has its rights from the group's record alone.

**Fix.** A revoked server that some group still names by another key is revoked again, in those groups alone, as after a relearned revocation. That waits until all its groups are known to be up to date, and a second `revoke` is refused until then.

**Test.** `a_server_that_is_found_revoked_in_one_group_is_revoked_in_all` fails without the fix and passes with it.

**Cost.** Each such group gets a new epoch. A change of a server's key that a recovery finds only in part is not completed, which is [N1480](1480-attempts-on-three-small-fixes.md).
