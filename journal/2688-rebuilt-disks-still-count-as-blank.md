# 2688: Rebuilt disks still count as blank after `--wait-ok`

**Found by** `every_disk_in_turn_is_wiped_and_later_rolled_back_and_nothing_is_lost`, in one run of the whole suite.

**How it showed.** Four disks were wiped in two seconds, each after `--wait-ok`. The fourth was not admitted, since "too few servers can rebuild" it, and the cluster stayed `degraded`.

**Cause.** A disk ceased to count as blank only at a tick that found it in sync, and the next wipe came before that. The fix of [2343](2343-wait-ok-never-succeeds-while-shared-volumes-are-busy.md) made this likelier, since a check now asks less than that tick did.

**Fix.** A disk is rebuilt by the same test that a check applies. The manager looks for such disks before it answers `status` or `can-stop`.

**Test.** `a_disk_that_has_passed_a_check_counts_as_blank_no_more`.
