# 2706: A disk that was rebuilt still counted as blank

**Found by** the test suite, in which `every_disk_in_turn_is_wiped_and_later_rolled_back_and_nothing_is_lost` failed once.

**How it showed.** Four disks were replaced in two seconds, each after `status --wait-ok`. The fourth was not admitted, and the cluster stayed `degraded` (P24).

**Cause.** Only the manager's tick noticed that a blank disk was in sync. A check could succeed between two ticks, and more easily since [2343](2343-wait-ok-never-succeeds-while-shared-volumes-are-busy.md). So four disks counted as blank at once.

**Fix.** No disk counts as blank after a check has succeeded.

**Cost.** None.

**Test.** `a_disk_that_has_passed_a_check_is_not_taken_for_blank`.
