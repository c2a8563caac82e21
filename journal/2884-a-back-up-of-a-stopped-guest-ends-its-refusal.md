# 2884: A back-up of a stopped guest ends its refusal

**Found by** an independent test of the fixes to shared volumes, by a model, on real processes.

**How it showed.** A sharer with `werror=stop` lost its connection, and stopped at the refusal of its copy. QEMU ran `drive-backup`, and the guest was continued. Its write landed a second time, over another sharer's acknowledged one (P1, P78).

**Cause.** The job reads over the guest's connection, and a read there is taken to show that the guest has gone on. NBD does not say for whom QEMU reads ([2133](2133-a-backup-of-a-stopped-guest.md)).
The fix of [2850](2850-a-restarted-guest-got-eio-where-it-had-read.md) extended this to later connections, and was undone.

**Open** on the connection of the refusal. If no read ended a refusal, a guest that reports errors could not get over one by reading ([2049](2049-a-refusal-renews-itself.md)). That trade has not been tried.

**Test.** `lab/reproducers/finds/writes/a_backup_of_a_reconnected_stopped_guest_undoes_a_sharers_write.py same`, which is expected to fail.
