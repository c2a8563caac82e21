# 2527: A revoked API token works again

**Found by** an independent test of keys and rights, by a model, on real processes.

**How it showed.** `api-token revoke` succeeded while no server was up. After a rollback of the manager's disk, the token created a volume (P166).

**Cause.** The command does not wait until the servers have its trace. By reading, nor does the removal of a tenant, a server or an admin.

**Open.** The cause was read in the code, and no fix has been tried.

**Test.** `lab/reproducers/finds/api/an_ended_api_token_works_again_on_a_snapshot_of_the_manager.py revoke`, which is expected to fail.
