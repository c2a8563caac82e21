# 2205: A holder that renews its log is never deposed

**Found by** an independent test of the guards against faulty peers, by a model, on real processes.

**How it showed.** A lying holder asked for a new log every second, and served no demand. A drain never ended, in groups that other tenants shared, and a reader of the liar's volume was never served.

**Cause.** Each new log restarted the holder's grace, although what it owed, a new epoch or a shared log, was still unpaid.

**Fix.** Such a debt has a clock of its own, which stops only when the debt is paid or no close could succeed.

**Test.** `a_drain_ends_beside_a_holder_that_only_renews_its_log` and `a_reader_is_let_in_beside_a_holder_that_only_renews_its_log`.
