# 1050. N1050: a second `revoke` of a server succeeded at once, and signed nothing

**How it showed.** In an attack on the fix of [N1044](1044-a-revocation-was-confirmed-by-nobody.md). Only a liar has heard that a server is revoked. It shows a manager on an old copy the group's record, and not the revocation.
After `resume` the admin runs `revoke` again, as he is told to. That succeeded while no server was in touch, so the next old copy could have accepted the key again.

**Cause.** The server was listed as revoked, so the command signed nothing. It then asked about the key that nobody has, which was N1044's one exception.

**Fix.** `revoke` signs a revocation for each old key of the server that has none. The key that nobody has is confirmed only if all of them have one.

**Test.** `a_server_that_a_recovery_has_found_revoked_is_not_confirmed_by_that` fails without the fix and passes with it. For that test, the tests' check of each new epoch now also knows that a member's new key takes one.

**Cost.** None.

**Not covered.** If the copy is from before the server joined, and no record with its old key is shown first, the manager does not know that key. That was [N1055](1055-a-revoked-key-that-was-never-known.md).
