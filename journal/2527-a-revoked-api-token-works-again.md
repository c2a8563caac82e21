# 2527: A revoked API token works again

**Found by** an independent test of keys and rights, by a model, on real processes.

**How it showed.** `api-token revoke` succeeded while no server was up. After a rollback of the manager's disk, the token created a volume (P166).

**Cause.** The command does not wait until the servers have its trace. By reading, nor does the removal of a tenant, a server or an admin.

**Fix.** The rule of [2532](2532-an-ended-join-token-admits-an-admin.md). `api-token revoke`, `tenant remove`, `server remove`, the removal of an admin and the API's two deletions wait for their traces, and so does "done already".

**Cost.** They fail after their wait while some group has fewer than 3f+1 members up. The manager refuses the right all the same.

**Tests.** `a_token_that_has_revoked_itself_is_told_when_that_is_confirmed`, and `lab/reproducers/finds/api/an_ended_api_token_works_again_on_a_snapshot_of_the_manager.py revoke`. That script now accepts a command that fails, as its own text always said.
