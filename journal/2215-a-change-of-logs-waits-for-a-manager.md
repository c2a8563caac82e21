# 2215: A change of logs waits for a manager

**Found by** torture ([1686](1686-stalls-that-the-long-checks-found.md)), and again by a test of drains ([1905](1905-a-drain-whose-manager-dies.md)).

**How it shows.** A guest's writes hang until a manager runs again. That takes a manager that dies while the holder changes logs, as in a drain.

**Cause.** The commit that leaves the log may have landed, so the old log is no longer safe to use, and only a manager can tell.

**Open.** One design was worked out, and not built. The holder could withdraw its commit by having q members of the old log refuse the proposal, so that no manager can sign it later. If one of them has stored it already, it may have been signed, and the wait remains. So that changes the protocol and the members' rows, and only narrows the window.

**Narrowed** by [3321](3321-a-commit-changes-a-seat.md). A drain, a death or a restart of up to f members no longer changes logs. What remains is a manager that dies while a holder leaves its whole log, or while it gives up a seat and another member is silent.

**Test.** `a_guest_goes_on_when_the_manager_dies_during_a_change_of_logs`, expected to fail. It passes if the manager lives.
