# 2526: A removed tenant's token works on a snapshot

**Found by** an independent test of keys and rights, by a model, on real processes.

**How it showed.** The manager's disk was rolled back after `tenant remove`. The tenant's token created a volume, with all servers up (P166).

**Cause.** [2422](2422-a-snapshot-obeys-a-revoked-admin.md) left a trace on the servers only for `api-token revoke`.

**Fix.** A removal that ends tokens leaves it too.

**Cost.** One revocation on each server.

**Test.** `lab/reproducers/finds/api/an_ended_api_token_works_again_on_a_snapshot_of_the_manager.py`.
