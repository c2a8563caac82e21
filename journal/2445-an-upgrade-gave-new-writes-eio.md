# 2445: An upgrade gave new writes EIO

**Found by** an independent test of [the wait for room](2440-a-sharer-waits-for-room.md), by a model.

**How it showed.** A client had once got ENOSPC from 0.2.0. After the upgrade, a new one trimmed and read the volume, and all its 600 writes there failed.

**Cause.** Only a refusal used up the ledger's old rows, and only for its own bytes. That could also let a later copy through.

**Fix.** Such a row ends, whole, as it did in 0.2.0: at a change of the other kind, a writer's read, or 1,024 writes. Until then each write there is refused, even if nobody else has written.

**Tests.** `lab/reproducers/finds/writes/an_upgrade_gives_new_writes_eio_where_a_client_once_got_enospc.py` and `a_guest_that_stays_stopped_through_the_upgrade_undoes_a_sharers_write.py`, which need the old programs, and `a_change_that_got_enospc_before_an_upgrade_is_refused_until_a_guest_has_gone_on`.
