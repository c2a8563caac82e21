# 2446: An exclusive volume was logged as a shared one

**Found by** an independent test of [the wait for room](2440-a-sharer-waits-for-room.md), by a model.

**How it showed.** The log said that writes to a shared volume waited, and there was none (P63).

**Cause.** Any write that became overdue between two attempts counted.

**Fix.** Only a sharer's does.

**Tests.** `lab/reproducers/finds/writes/an_exclusive_volume_is_logged_as_a_shared_one_that_waits.py`.
