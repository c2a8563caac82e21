# 0750. N750: `node remove` could leave the key good

**How it showed.** By reading. The command removed the node, and then [revoked its key](0606-a-removed-host-went-on-writing.md). If it died in between, the key stayed good, and a second run said "not found".

**Fix.** The request to remove a node says whether its key is to be revoked too, and the manager does both in one change, or neither.

**Test.** `a_host_is_removed_and_revoked_in_one_change` was expected to fail, and passes.

**Cost.** The request has one more byte.

**Tried, and undone.** The command sent only the revocation, which removes the node in the same change. But the manager refuses no revocation for a host that is in use. So without `--force`, the command would have ended an attachment that was
made between its look at the node and its request. That takes a guest's disk away, which is worse.
