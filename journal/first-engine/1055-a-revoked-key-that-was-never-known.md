# 1055. N1055: a second `revoke` succeeded at once if the manager had never known the key

**How it showed.** In a test of the manager, as the rest of [N1050](1050-a-second-revoke-confirmed-nothing.md). The copy is from before the server joined, and a liar shows only the record in which it is revoked.
`revoke` then succeeded while no server was in touch, and the others still had the old key in their record of the group.

**Cause.** The manager had no old key to sign a revocation for, and so nothing to wait for.

**Fix.** The key that nobody has is confirmed only once the present record of each of the server's groups is. A server has its rights from those records alone, and any later manager finds them.

**Test.** `nor_if_the_manager_has_never_known_the_revoked_key` fails without the fix and passes with it.

**Cost.** A `revoke` of a server that is revoked already also waits until 3f+1 members of each of its groups have synced their records. A first `revoke` is as before.
