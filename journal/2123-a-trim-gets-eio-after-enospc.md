# 2123: A trim gets EIO after ENOSPC

**Found by** an independent test of repeated writes, by a model.

**How it showed.** A sharer flushed after ENOSPC, and each discard of that range got EIO.

**Cause.** With [the first fix](2022-qemu-repeats-a-write-after-enospc.md), a trim was taken for the copy of a write, and each failure stood anew.

**Fix.** An effect has a kind, and a change of the other kind ends it ([journal 2120](2120-a-copy-is-cut-anew.md)).

**Since replaced.** A sharer is no longer told ENOSPC, and this guard is gone ([journal 2440](2440-a-sharer-waits-for-room.md)).

**Test.** `lab/reproducers/finds/writes/a_sharers_trim_gets_eio_after_enospc.py`.
