# 1044. N1044: a revocation was confirmed by no server

**How it showed.** In `hostile_schedules`, at seed 1024, once [N1043](1043-promises-from-different-times.md)'s fix had shifted its timing. A server's key is retired, and the manager starts on an old copy before enough servers have that.
A recovery finds the group's record with the next key, and so retires the old one too. The manager then said that the revocation was confirmed, which is all that `revoke` waits for after the fences.

**Cause.** It looked for the revocation by its owner's name, and took the lack of one for success. But the recovery may not have been shown the revocation, and the state may know the server under another name.

**Fix.** The key must have a signed revocation, and that must be confirmed, as must any other of the same name or server. The one exception is the key that nobody has, under which a revoked server is listed.

**Test.** `a_key_that_a_recovery_has_retired_is_not_confirmed_by_that` and that seed fail without the fix and pass with it.

**Cost.** None.
