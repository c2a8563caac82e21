# 2532: An ended join token admits an admin

**Found by** an independent test of keys and rights, by a model, on real processes.

**How it showed.** An admin's token was revoked with every server down, or used with all up. After a rollback of the manager's disk, it admitted another key, which deleted a volume (P104, P59).

**Cause.** `revoke` of a token does not wait for its trace on the servers, and a token's use leaves none.

**Fix.** One rule for every end of a right: it leaves a revocation or a *trace* (the revocation of a key that nobody has), and its command waits until 3f+1 members of every group have the newest.
A token's use and its replacement now leave a trace too. `CheckChange` answers for all these commands, and may be asked by an admin that has removed itself.

A fleet has thousands of joins, so a trace is dropped once a later revocation exists. That one shows an old state just as well.

**Cost.** Each join has every server write its file of revocations. An admin's `join` fails after `--wait` while some group has too few members, though the admin is in.

**Open.** Servers and hosts do not wait, since a broken cluster needs them. So a rollback still forgets a join of theirs that no server has heard of, and the token then admits one node anew.

**Tests.** `a_token_that_was_used_replaced_or_revoked_admits_nobody_to_a_snapshot`, `the_end_of_a_right_is_confirmed_only_by_the_servers`, `servers_keep_only_the_newest_trace`, and `lab/reproducers/finds/manager/a_revoked_admins_token_is_not_confirmed_and_admits_an_admin.py`, also with `used`.
`a_token_that_a_host_has_used_while_the_servers_were_away_admits_nobody_to_a_snapshot` is expected to fail.
