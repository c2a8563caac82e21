# 1481. N1480, in part: a change of key that is found in part is not confirmed

**How it showed, and its cause,** are in [1480](1480-attempts-on-three-small-fixes.md). A recovery found a server's new key in only some of its groups, and the manager confirmed that the old key was retired while it was a member of the others.

**Fix.** The manager does not confirm that a server's key is retired while one of its groups' records names that server by a retired key. The refusal says so, and names the cures: another new key, or a revocation of the server.
The check only reads the state and signs nothing, so it can neither put one key in the place of another nor loop.

**Tests.** `a_change_of_key_that_is_found_in_one_group_is_not_confirmed_without_the_others` was an expected failure, and now passes. `a_change_of_key_that_is_found_in_part_is_confirmed_only_after_its_cure` covers the check that `join` uses, and both cures.

**Cost.** No format or message changes. Such a change stays unconfirmed until the admin acts.

**What stays.** The manager does not complete the change, so the old key stays a member of those groups until the admin acts. `a_change_of_key_that_is_found_in_one_group_is_completed` is expected to fail.
The check also looks only at the manager's own records of the groups. It does not ask whether the servers have those, beyond their having the revocation.

## The attempts to complete the change

| attempt | why it was dropped |
|---|---|
| Give the key of the server's entry to all of `groups_with_old_key`. | The entry has the key of the record with the highest revision, and a manager that never heard of the change signs later records with the older key. If a liar then shows a record with the newer key, that group would get the older one, which may be stolen. `the_managers_key_for_a_server_may_be_older_than_that_in_a_group` reaches that state. It stops there: when it was run on, the check of `World` that the first step in a term is a leap failed, with and without the fix. That was not traced, and looks like [1455](1455-what-the-world-takes-for-a-broken-rule.md). |
| Do that only where the group's key is retired. | By reading: after two lost changes, a liar shows a record with the second key and that key's revocation, and hides the revocation of the first. The first key would take the place of the second. No record says when a key was first given. |
| Revoke the server, as when only the revocation is found. | By reading, that never brings back an older key. But it takes a correct server out of the groups that have its new key, and moves all its shards, without the admin's word. |

**A second reading.** Outside a recovery, a change of key reaches all of a server's groups in one commit, so the new check never refuses there. That reader wrote no test against it.
