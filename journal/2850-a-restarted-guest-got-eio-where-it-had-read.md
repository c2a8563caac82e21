# 2850: A restarted guest got EIO where it had just read

**Found by** an independent test of the fix of [2640](2640-a-copy-that-qemu-cuts-anew-undid-a-sharers-write.md), by a model, on real processes. That fix caused it.

**How it showed.** A QEMU got its documented EIO, flushed and quit. Each successor read those sectors, changed one, wrote the block, and got EIO (P22).

**Cause.** The refusal now outlasted its connection, and the reads of a connection that had not written did not end it, since that may be a tool's.

**Fix.** Such reads count as soon as that connection writes.

**Cost.** A stopped QEMU that reconnects and then runs a back-up job ends its refusal by those reads, as it does on its first connection.

**Tests.** `a_restarted_guest_may_write_where_it_has_just_read`, and `lab/reproducers/finds/writes/a_restarted_guest_gets_eio_where_it_has_just_read.py`.
