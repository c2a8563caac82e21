# 2447: A cut gave EIO to writes that had changed nothing

**Found by** an independent test of [the wait for room](2440-a-sharer-waits-for-room.md), by a model.

**How it showed.** A sharer's host was cut off for 25 s while its writes waited for room (P22).

**Cause.** The gateway hung up on the silent host, and kept the writes in its ledger. Only a clean stop forgot them.

**Fix.** Whenever the gateway gives such a write up, it ends the connection as at a clean stop. That replaces three cases by one.

**Tests.** `lab/reproducers/finds/writes/a_cut_gives_eio_to_a_sharers_write_that_changed_nothing.py`, and `a_sharer_whose_write_cannot_wait_is_hung_up_on_and_its_copy_is_refused_if_it_had_begun`.
