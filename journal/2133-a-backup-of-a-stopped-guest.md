# 2133: A back-up of a stopped guest

**Found by** an independent test of repeated requests, by a model.

**How it showed.** A guest had stopped at ENOSPC, and QEMU's `drive-backup` copied its disk. The guest was continued, and undid another sharer's write.

**Cause.** The back-up reads over the guest's own connection. The gateway takes such a read to show that the guest has gone on, and forgets the failed write's [effects](2120-a-copy-is-cut-anew.md).

**Not fixed.** NBD does not say for whom QEMU reads. If no read ended an effect, clients that send no copy would get EIO where they have just read ([journal 2130](2130-a-new-client-gets-eio-where-it-has-read.md)). Nothing was tried.

**Test.** `lab/reproducers/finds/writes/a_backup_of_a_stopped_guest_undoes_a_sharers_write.py`.
