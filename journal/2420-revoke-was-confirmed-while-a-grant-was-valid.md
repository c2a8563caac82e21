# 2420: `revoke` was confirmed while the node's grant was valid

**Found by** reading, after the fix of [2200](2200-a-key-that-was-changed-still-writes.md).

**How it showed.** In the test, the servers heard of a sharer's revocation but stored no proposal. The revocation was confirmed while the shared log still honoured the sharer's grant, so another host could have relayed its writes.

**Cause.** The confirmation waited only for the revocation, which servers check against their caller, and not against an entry's author.

**Fix.** It also waits for the fences of shared logs. The node's attachments are gone by then, so it waits for those of every shared volume.

**Cost.** A shared volume whose log lacks a quorum can keep any node's revocation unconfirmed.

**Test.** `a_sharers_revocation_is_confirmed_only_once_its_grant_is_void`.
