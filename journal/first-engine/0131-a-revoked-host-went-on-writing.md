# 0131. S1: a revoked host went on reading and writing after a restore

**How it showed.** A host gets a volume after the back-up, and stays away from the restored manager. `revoke` succeeds, and the host goes on reading and writing. If the host had joined after the back-up, `revoke` knew
neither its name nor its key.

**Cause.** A revocation only moved the fences of the attachments that the manager knew. Servers kept the revocations for the manager, and decided nothing by them.

**Fix.** A server refuses every grant of a revoked key, also after a restart, with the new refusal `Revoked`, which carries the signed revocation. The client checks the signature, and ends its attachments with the
error `Fenced`, so nothing hangs. The server does not call such a client `unauthorized`, since a correct one may not have heard of the revocation. `revoke` takes any public key but the manager's.

**Tests.** `control_plane.py revoked-host-writes`, also with `shared`; it now fails on a hang too. The story `a_revoked_key_is_refused_though_its_grant_is_at_the_fence`, with the mutant `revoked_keys_are_served`.
`a_key_that_a_restore_has_forgotten_can_be_revoked`.

**Cost.** One look-up in a map, which is usually empty, for each request. The data protocol has a new refusal. A server on an empty disk knows no revocation until it reaches the manager. A mistyped key is revoked without complaint.
