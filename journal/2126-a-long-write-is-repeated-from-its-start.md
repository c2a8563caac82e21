# 2126: A long write is repeated from its start

**Found by** an independent test of repeated writes, by a model.

**How it showed.** A guest zeroed 64 MiB, was stopped at ENOSPC and continued, and undid another sharer's write.

**Cause.** QEMU sends such a request as two of 32 MiB. The first had succeeded, so the gateway had forgotten it.

**Fix.** A connection remembers its last 64 successful writes of just that length. Those that lead up to a failed one are among its effects ([journal 2120](2120-a-copy-is-cut-anew.md)). The cost is a hash of each such write.

It does not cover the shorter pieces into which LUKS or qcow2 may cut a request. That was not tried.

**Since replaced.** A sharer is no longer told ENOSPC, and this guard is gone ([journal 2440](2440-a-sharer-waits-for-room.md)).

**Test.** `lab/reproducers/finds/writes/a_guests_long_zeroing_undoes_a_sharers_write_after_enospc.py`.
