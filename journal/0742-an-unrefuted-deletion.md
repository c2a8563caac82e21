# 0742. N742: a lost deletion that is not refuted destroys later writes

This is what is left of [N700](0700-a-lost-deletion-destroyed-later-writes.md). It is open.

**How it showed.** In tests of the manager. `volume delete --force` is lost with its manager, and fails with "not in force". The holder stays open. The servers later discard the volume (P55) if:

- the liar hands the deletion to two members that have yet to hear the new manager, and the admin runs a plain `resume`; or
- the liar alone shows it while two members are down, and the admin runs `resume --force`, against the warning of a plain `resume`.

**Cause.** Fewer than m members show that they lack the deletion, so it may have been confirmed, and is obeyed.

**Tests.** `a_lost_deletion_that_too_few_members_lack_destroys_nothing` and `a_lost_deletion_that_a_forced_resume_leaves_unrefuted_destroys_nothing` are expected to fail.

**Fixes left to try.** None has been tried.

- Sign every attached volume anew in every term. That outranks the deletion in the second case, and has every host fetch its records after each change of leader.
- After a forced `resume`, leave such a volume neither deleted nor usable until the absent members are back.
- In the first case no server has heard the new manager, so it must not say "not in force" before it has outranked the deletion. The outcome is unknown until then.
