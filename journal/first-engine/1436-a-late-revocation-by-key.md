# 1436. N1436: a late revocation that named a key was not overtaken

**Fixed.** A command that arrives after a later one has changed the same node must be refused.

**How it showed.** [By reading](1431-attempts-with-late-requests.md), and then in tests of the manager. An admin gives up on `revoke KEY`, sees that the node is still there, and attaches a volume to it. The request arrives, and ends that attachment.
A revoked key must indeed lose everything, but this key should not have been revoked: `revoke NAME` is refused in the same schedule. The other way round, a late request to end a server's drain was accepted after the revocation of that server's key.

**Cause.** The target of a revocation was the word that the admin had typed, and no other request names a node by its key.

**Fix.** If the key is registered, the name of its owner is a target too.

**Cost.** `revoke KEY` can now be refused if another command changes that node at the same moment, as `revoke NAME` always could. It says so, and must be run again. No format changes.

**Tests.** `a_late_revocation_spares_a_later_attachment_whether_it_names_the_node_or_its_key` and `a_revocation_that_names_a_key_overtakes_the_requests_that_name_its_owner` fail without the fix.
