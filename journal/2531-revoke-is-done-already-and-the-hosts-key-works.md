# 2531: `revoke` is done already, and the host's key works

**Found by** an independent test of keys and rights, by a model, on real processes.

**How it showed.** A host changed its key after the back-up, and did not call before `resume`. `revoke` of its name exited with 3. The host read on, and wrote after the next restore (P58, P192).

**Cause.** `has_left` takes the retirement of the old key for the node's revocation.

**Fix.** A revocation does not say whether its key was changed for another. So if a node's last one predates a recovery, `revoke`, `node remove` and `server remove` fail with 1, and say to revoke the new key itself. The first fix left servers out, as an independent test of it showed.

**Cost.** A `revoke` that had succeeded before a restore is no longer "done already" after it.

**Tests.** `a_node_whose_new_key_a_restore_has_lost_does_not_pass_for_revoked`, `revoke_says_done_already_while_the_hosts_new_key_still_works.py` and `revoke_says_done_already_while_the_servers_new_key_still_works.py`.
