# 0603. N603: `revoke` succeeded though no server refused the key

**How it showed.** In a test of the manager. A revocation is lost with its manager, and the next manager revokes another key. While the servers are cut off, a liar shows the lost revocation. The admin then revokes that key again,
and the manager said that this was [confirmed](0540-acknowledged-before-it-was-safe.md) (P58).

**Cause.** A server reports only the revision of its newest revocation. That shows nothing about an older one which the manager has relearned since.

**Fix.** Revoking a key signs a new record, even if the key is retired already. Its revision is above all that the servers have, and they are sent revocations in order.

**Test.** `a_later_revocation_does_not_confirm_one_that_is_relearned` fails without the fix and passes with it.

**Cost.** Each repeated `revoke` adds a record, which every server keeps.
