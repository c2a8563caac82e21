# 0750. N750: `node remove` could leave the key good

**How it showed.** By reading. The command removed the node, and then [revoked its key](0606-a-removed-host-went-on-writing.md). If it died in between, the key stayed good, and a second run said "not found".

**Fix.** The command sends only the revocation, which removes the node in the same change. It asks for a removal first only where it expects a refusal: for a host that has volumes, without `--force`.

**Test.** `a_host_is_removed_and_revoked_in_one_change` counts the changes. It fails without the fix and passes with it.

**Cost.** Without `--force`, the command ends an attachment that is made between its look at the node and its request. If the host's last attachment ends just then, there are still two requests.
