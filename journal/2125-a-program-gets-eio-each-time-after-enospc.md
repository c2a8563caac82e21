# 2125: A program gets EIO each time after ENOSPC

**Found by** an independent test of repeated writes, by a model.

**How it showed.** `qemu-io` ran out of space halfway, and each later run got EIO although there was room.

**Cause.** With [the first fix](2022-qemu-repeats-a-write-after-enospc.md), the write's entry outlasted a clean disconnect. The next run's equal write was refused, and that refusal was kept in its turn.

**Fix.** Only the effect outlasts the connection, and it refuses nothing unless another sharer has written ([journal 2120](2120-a-copy-is-cut-anew.md)).

**Since replaced.** A sharer is no longer told ENOSPC, and this guard is gone ([journal 2440](2440-a-sharer-waits-for-room.md)).

**Test.** `lab/reproducers/finds/writes/a_copy_that_once_got_enospc_gets_eio_ever_after.py`.
