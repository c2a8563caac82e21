# 2216: A standby's read waits for a manager

**Found by** a reading of the changed checks, by a model, which then showed it on real processes.

**How it shows.** A standby's first read, or its first after 2 s, hangs until a manager runs. That takes only a manager that is down.

**Cause.** A standby reads through a shared log, and only a manager can give the volume one.

**Open.** No fix has been tried.

**Test.** `a_standby_is_read_while_no_manager_runs`, expected to fail. It passes if the manager lives.
