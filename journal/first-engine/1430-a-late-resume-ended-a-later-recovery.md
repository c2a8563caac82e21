# 1430. N1430: a late `manager resume` ended a later recovery

**Fixed.** A request that arrives late must never act on something newer than what its sender saw.

**How it showed.** By reading, and then in tests of the manager. A `manager resume` is held up, and the manager begins a recovery before it arrives, with no other change between. The request ended that recovery, which no admin had seen.
A host that the state lacked could then no longer prove its attachment, and was told that its volume had been detached. With `--force`, the request also forced on a manager that had only restarted, and had heard no server.
It made no difference whether an earlier copy of the request had been applied.

**Cause.** Only an admin's change overtook a request. Neither a start nor the beginning of a recovery is one, and two restores of one back-up gave the same count of changes.

**Fix.** The count moves on when a manager that signs finds its state stale, and by a random number when a manager starts in a recovery. Any other start made it leap already.
While the manager may not sign, it refuses a `resume` with a count from before the last of those moments. A staleness check that turns into a recovery is no such moment, since `resume --force` is held until the servers have reported.

**Cost.** A `resume` can be refused if the manager restarts, fails over or begins a recovery while the request is on its way. The command asks anew until its `--wait` is over, and after that the admin must run it again.
The log has up to two more empty entries for each such moment, and no format changes. Two restores of one back-up still cannot be told apart about once in a million times.

**Tests.** `a_late_resume_does_not_end_a_later_recovery`, `nor_a_second_one_from_the_same_back_up` and `nor_does_it_force_a_later_start` fail without the fix.
`a_resume_ends_the_recovery_that_its_start_turns_into_and_may_be_repeated` shows that an ordinary request and its repetition still succeed. The bug was not played on real processes.
The fix brought [N1435](1435-a-new-cluster-kept-rows-of-a-blank-manager.md).
