# 2215: A change of logs waits for a manager

**Found by** torture ([1686](1686-stalls-that-the-long-checks-found.md)), and again by a test of drains ([1905](1905-a-drain-whose-manager-dies.md)).

**How it shows.** A guest's writes hang until a manager runs again. That takes a manager that dies while the holder changes logs, as in a drain.

**Cause.** The commit that leaves the log may have landed, so the old log is no longer safe to use, and only a manager can tell.

**Open.** No fix has been tried.

**Test.** `a_guest_goes_on_when_the_manager_dies_during_a_change_of_logs`, expected to fail. It passes if the manager lives.
