# 2142: A restore took a sharer's disk after another gateway's change of key

**Found by** an independent test of the fix of [2200](2200-a-key-that-was-changed-still-writes.md), by a model. That fix caused it.

**How it showed.** A gateway's key was changed after a back-up. After the restore, running guests on other hosts lost the volumes that they shared with it.

**Cause.** A change of key turned the epoch of grants, which set off [2335](2335-a-restore-takes-a-volume-from-its-running-guest.md).

**Fix.** That of 2335. A gateway that restarted while the manager was away still lost those attachments, since it had its proofs only in memory. It now keeps them in the file `proofs` under `state_dir`.

**Cost.** A thread of the gateway writes that file whenever a proof changes.

**Tests.** `a_restore_takes_a_sharers_disk_after_anothers_change_of_key.py` and `a_gateway_that_restarts_in_a_restore_loses_its_volumes.py`.
