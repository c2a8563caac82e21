# 2029: A resize succeeds before it holds

**Found by** independent tests of snapshots and of the API, by models.

**How it showed.** After 20 of 100 resizes, the next client got the old size. With the servers off a resize succeeded too, and a restore undid it.

**Cause.** The manager holds its answer for the record only briefly, and nobody waited for the gateways.

**Fix.** The command and the API wait until the record has the change, and the gateways that are up report the size. Limits, flattening and the renaming that ends an upgrade wait in the same way. This is part of version 9 of the control protocol.

**Cost.** Without a quorum of the volume's log, those changes end as `unconfirmed`. A paused gateway holds a resize up until it counts as down.

**Tests.** The reproducers `a_client_gets_the_old_size_after_a_resize.py`, `a_restore_undoes_a_resize_that_succeeded.py` and `a_confirmed_resize_is_undone_by_a_restore.py`.
