# 2529: A revoked token that the API made is obeyed on a snapshot

**Found by** an independent test of keys and rights, by a model, on real processes.

**How it showed.** The manager started on a snapshot, before its servers. A revoked token from `POST /tokens` got a guest's URI, or deleted its volume (P166).

**Cause.** The wait of [2422](2422-a-snapshot-obeys-a-revoked-admin.md) went by the admins' keys on which a token rests, and this one rests on none.

**Fix.** Such tokens wait too, until the servers have reported or the manager's key has vouched for an admin.

**Cost.** That of 2422.

**Test.** `lab/reproducers/finds/api/a_revoked_token_that_the_api_made_is_obeyed_on_a_snapshot.py`.
