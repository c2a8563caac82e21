# 2886: Sharers wait for a manager that dies during a close

**Found by** [the last check of the promises](2900-the-promises-after-the-last-fix.md), by a model, on real processes. MANAGER.md had named it as a limit.

**How it shows.** The manager dies while a shared log is being closed. The volume's reads and writes wait until a manager runs again (P43).

**Cause.** A close fences the log first, and only a manager can record the next one.

**Open.** No fix has been tried. It is the sharers' form of [2215](2215-a-change-of-logs-waits-for-a-manager.md).

**Test.** `a_sharer_reads_on_when_the_manager_dies_during_a_close`, which is expected to fail. It passes if the manager lives.
