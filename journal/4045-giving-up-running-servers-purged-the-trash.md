# 4045: Giving up running servers purged the trash

**Found by** an independent test of suspected losses, by a model.

**How it showed.** Three running servers were removed with `--force`, which was cancelled two seconds later. A deleted volume was gone for good. A restore of a back-up from those seconds did the same with no command.

**Cause.** The trash had its own test of a lost group, which did not ask whether the servers were up.

**Fix.** It uses the test of `Liveness`, and waits until most other servers have reported. A restore voids the consent (4040).

**Cost.** None.

**Tests.** `servers_that_are_given_up_purge_the_trash_only_while_they_are_down`.
