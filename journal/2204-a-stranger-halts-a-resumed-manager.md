# 2204: A stranger halts a resumed manager

**Found by** an independent test of the guards against faulty peers, by a model, on real processes.

**How it showed.** A restored manager went back into recovery after `resume`, and refused changes until an admin resumed it again. That took anybody who reached the ports, once for each volume that was created and deleted after the back-up.

**Cause.** A recovery never learned of such a volume. The manager took a signed record from any key, and one that it lacked proved its state old.

**Fix.** A key that is no server's may show only revocations and its own enrolment. For a server that shows such a record, see [2334](2334-one-old-disk-stops-all-guests-after-a-restore.md).

**Test.** `a_stranger_with_a_deleted_volumes_record_does_not_halt_a_resumed_manager`.
