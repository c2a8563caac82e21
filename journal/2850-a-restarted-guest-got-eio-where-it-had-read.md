# 2850: A restarted guest got EIO where it had just read

**Found by** an independent test of the fix of [2640](2640-a-copy-that-qemu-cuts-anew-undid-a-sharers-write.md), by a model, on real processes. That fix caused it.

**How it showed.** A QEMU got its documented EIO, flushed and quit. Each successor read those sectors, changed one, wrote the block, and got EIO (P22).

**Cause.** The refusal now outlasted its connection, and the reads of a connection that had not written did not end it, since that may be a tool's.

**Open.** A fix counted such reads as soon as that connection wrote. A stopped QEMU's back-up job then ended the refusal too, and [an acknowledged write was lost](2884-a-back-up-of-a-stopped-guest-ends-its-refusal.md). That is worse than the error, so the fix was undone.
An untried one counts them only if the refused connection has ended with `NBD_CMD_DISC`.

**Tests.** `a_restarted_guest_may_write_where_it_has_just_read` is expected to fail. `lab/reproducers/finds/writes/a_restarted_guest_gets_eio_where_it_has_just_read.py` shows it with QEMU.
