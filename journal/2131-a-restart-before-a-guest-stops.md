# 2131: A restart before a guest stops

**Found by** an independent test of repeated requests, by a model.

**How it showed.** A guest's write got ENOSPC halfway, and the gateway was restarted cleanly before QEMU had flushed. The guest was continued, and undid another sharer's write.

**Cause.** QEMU flushes only when its other requests have ended. Until then only the connection knows the write's [effects](2120-a-copy-is-cut-anew.md). By reading, any lost connection does the same.

**Fix.** A sharer's write waits for room, so QEMU repeats nothing. [Journal 2440](2440-a-sharer-waits-for-room.md) has the cost. Notes that stand whenever a connection ends would not have covered a crash.

**Test.** `lab/reproducers/finds/writes/a_restart_before_a_guest_stops_undoes_a_sharers_write.py`.
