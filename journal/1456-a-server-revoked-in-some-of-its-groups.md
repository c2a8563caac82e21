# 1456. N1456: after a recovery, a server is revoked in only some of its groups

**Open.** A revoked key keeps one vote in some groups, though `revoke` succeeds.

**How it shows.** It was found while tracing [1455](1455-what-the-world-takes-for-a-broken-rule.md), in 2 of 6,000 seeds. A server is revoked, and before that is confirmed the manager starts on an older copy. The recovery finds the new
records of some of the server's groups, and not of the others. Those are signed anew with the old key, which stays a member until the server is replaced. A second `revoke` changes nothing in them, and is confirmed.

**Cause.** One group's record gives the server's entry the key that nobody has. The manager then takes the server for revoked everywhere. Servers refuse the grants of a revoked key, but a member has its rights from the group's record alone.

**Test.** `a_server_that_is_found_revoked_in_one_group_is_revoked_in_all` is expected to fail.
