# 2532: An ended join token admits an admin

**Found by** an independent test of keys and rights, by a model, on real processes.

**How it showed.** An admin's token was revoked with every server down, or used with all up. After a rollback of the manager's disk, it admitted another key, which deleted a volume (P104, P59).

**Cause.** `revoke` of a token does not wait for its trace on the servers, and a token's use leaves none.

**Open.** The cause was read in the code, and no fix has been tried.

**Test.** `lab/reproducers/finds/manager/a_revoked_admins_token_is_not_confirmed_and_admits_an_admin.py`, which is expected to fail.
