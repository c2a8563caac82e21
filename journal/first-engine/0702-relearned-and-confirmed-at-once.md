# 0702. N702: a relearned record was confirmed before any server had it

Both ways showed in `hostile_schedules`, in about 1 seed of 1,000, and were left of [N573](0573-a-fence-that-no-server-had.md) and [N603](0603-a-relearned-revocation-counted-as-confirmed.md).

| how it showed | cause | fix |
|---|---|---|
| A liar shows a volume's lost record after `resume`. `fence_holds` was true of it at once, and the next old copy undid it. | Its revision is below the term, which the servers had reported already. | The volume is signed anew, and nothing is confirmed until then. |
| A liar shows a lost revocation while its `revoke` still waits, and the servers have a later one. It was confirmed at once (P58). | N603 covered only a second `revoke`. | A server counts only with a report that follows a response from after the last relearning. |

**Tests.** `a_fence_that_turns_up_after_the_recovery_does_not_hold_before_the_servers_have_it` and `a_revocation_that_is_relearned_is_not_confirmed_before_the_servers_have_it` fail without the fixes and pass with them.

A first fix began a recovery for each relearned revocation. Three tests rightly demand that a late one takes effect without the admin.

**Cost.** One more record for each volume that turns up late.

In a cluster with more than 256 revocations, a relearned one was still confirmed early. That is [N743](0743-confirmed-before-its-page.md).
