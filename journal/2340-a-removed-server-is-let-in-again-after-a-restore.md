# 2340: A removed server's key is good again after a restore

**Found by** an independent test of the guards against liars, by a model.

**Open.** The cause was read in the code, and the fix below is an untried proposal. Paths and lines are those of `next/` at 04c87562.

- **Kind:** security. **Promises:** P55, P58. **Script:** `a_removed_server_is_let_in_again_after_a_restore.py`.
- **Trigger (a restore):** THREAT-MODEL says to shut a liar out with `server remove --force`, after which the manager says "removed,
  and its key revoked". A liar does not destroy its key. After a restore it is admitted again, as "up, drained". It gets no shard, but
  by reading it is preferred to a server that is down for new logs.
- **Cause:** `remove_server` calls `refuse_key` (`manager/src/registry/mod.rs:457`), and signs no revocation that servers could keep.
- **Seen:** 3 of 3. **Control** (`revoke`): 0 of 3.
- **Fix:** call `retire_key`.

**Test.** `lab/reproducers/finds/manager/a_removed_server_is_let_in_again_after_a_restore.py`, which is expected to fail.
