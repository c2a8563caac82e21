# 2130: A new client gets EIO where it has read

**Found by** an independent test of repeated requests, by a model.

**How it showed.** `qemu-io` got ENOSPC on a shared volume and quit, and another sharer trimmed what it had left. Each later `qemu-io` that read a block there and then wrote it got EIO.

**Cause.** The fix of [journal 2120](2120-a-copy-is-cut-anew.md) ignored the reads before a connection's first write, since a tool that only looks says nothing of a stopped guest.

**Fix.** A connection remembers which effects it has read, and its first write ends them.

**Cost.** By reading, a QEMU that reads such a place on a new connection before it sends its copy is no longer guarded, as in [journal 2133](2133-a-backup-of-a-stopped-guest.md).

**Since replaced.** A sharer is no longer told ENOSPC, and this guard is gone ([journal 2440](2440-a-sharer-waits-for-room.md)).

**Test.** `lab/reproducers/finds/writes/a_new_client_gets_eio_where_it_has_just_read.py`.
