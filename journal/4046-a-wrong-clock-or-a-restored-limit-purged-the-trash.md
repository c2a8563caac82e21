# 4046: A wrong clock, or a restored limit, purged the trash

**Found by** an independent test of the manager, by a model.

**How it showed.** With the manager's clock two days ahead for three seconds, the trash was empty. And after a restore had brought back a tenant's former `--max-volumes`, its next deletion purged ten volumes.

**Cause.** The time was the difference of two readings of the wall clock. The limit purged all its excess at once, on any state.

**Fix.** A volume's time is the monotonic time for which this manager has seen it in the trash. A deletion purges at most one volume, and only volumes that were made since the last recovery count. Raising the limit leaves a trace, so that an unnoticed snapshot finds itself old.

**Not chosen.** Demanding both clocks would keep a volume for a year if the wall clock was a year ahead at its deletion.

**Cost.** Each restart or takeover begins the time again. A manager that never runs for a whole `trash_seconds` purges only for space.

**Tests.** `a_clock_that_jumps_ahead_purges_nothing`, `a_limit_that_an_old_state_brings_back_purges_nothing`, and the mutant `trash_trusts_clock`.
