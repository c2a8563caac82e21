# 2205: A holder that renews its log is never deposed

**Found by** an independent test of the guards against faulty peers, by a model, on real processes.

**How it shows.** A drain never ends, in groups that other tenants share, and a reader of the liar's volume is never served. That takes a lying holder that asks for a new log every second, and serves no demand.

**Cause.** Each new log restarts the holder's grace, although what it owes, a new epoch or a shared log, is still unpaid.

**Open.** An untried fix is to keep a clock for each debt, and clear it only when that debt is paid.

**Test.** `a_drain_ends_beside_a_holder_that_only_renews_its_log` and `a_reader_is_let_in_beside_a_holder_that_only_renews_its_log`, expected to fail. Both pass if the same commits stay in one log.
