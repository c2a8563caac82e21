# 2133: A back-up of a stopped guest

**Found by** an independent test of repeated requests, by a model.

**How it showed.** A guest had stopped at ENOSPC, and QEMU's `drive-backup` copied its disk. The guest was continued, and undid another sharer's write.

**Cause.** The back-up reads over the guest's own connection. The gateway takes such a read to show that the guest has gone on, and forgets the failed write's [effects](2120-a-copy-is-cut-anew.md).

**Fix.** A sharer's write waits for room, so QEMU repeats nothing. [Journal 2440](2440-a-sharer-waits-for-room.md) has the cost. NBD does not say for whom QEMU reads, so no rule about reads was right. The back-up now begins once there is room.

**Test.** `lab/reproducers/finds/writes/a_backup_of_a_stopped_guest_undoes_a_sharers_write.py`.
