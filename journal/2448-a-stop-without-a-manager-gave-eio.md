# 2448: A stop without a manager gave waiting writes EIO

**Found by** an independent test of [the wait for room](2440-a-sharer-waits-for-room.md), by a model.

**How it showed.** The manager was stopped, and then a gateway was restarted cleanly. Waiting writes that had changed nothing got EIO (P30).

**Cause.** Their attempts waited for a close, where they could not be withdrawn.

**Fix.** A write that has been refused before can be withdrawn wherever it has no entry in flight. A first attempt covered only the wait for a close to begin, and failed when the manager stopped amid one.

**Tests.** `lab/reproducers/finds/writes/a_waiting_write_that_changed_nothing_gets_eio_after_a_clean_restart.py`.
