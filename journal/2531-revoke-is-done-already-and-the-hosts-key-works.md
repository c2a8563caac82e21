# 2531: `revoke` is done already, and the host's key works

**Found by** an independent test of keys and rights, by a model, on real processes.

**How it showed.** A host changed its key after the back-up, and did not call before `resume`. `revoke` of its name exited with 3. The host read on, and wrote after the next restore (P58, P192).

**Cause.** `has_left` takes the retirement of the old key for the node's revocation.

**Open.** The cause was read in the code, and no fix has been tried.

**Test.** `lab/reproducers/finds/manager/revoke_says_done_already_while_the_hosts_new_key_still_works.py`, which is expected to fail.
