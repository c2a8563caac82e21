# 0572. N572: `manager rename` let a revoked key in again

**How it showed.** In a test of the manager. A revoked host proves its grant to a restored manager before any server has shown the revocation, and is registered as `recovered-node-KEY`. The revocation is relearned.
The admin gives the node its name back, upon which the manager accepts its key until it has removed the node, after `resume` (P58). Servers refused the key throughout.

**Cause.** A rename registered the key anew.

**Fix.** It changes only an entry that exists.

**Test.** `a_revoked_node_that_is_given_its_name_back_stays_revoked` fails without the fix and passes with it.

**Cost.** None.
