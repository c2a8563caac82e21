# 2132: An encrypted guest repeats its pieces

**Found by** an independent test of repeated requests, by a model.

**How it showed.** A guest on QEMU's LUKS wrote 20 MiB, was stopped at ENOSPC and continued, and undid another sharer's write.

**Cause.** QEMU sends that request in pieces of 1 MiB, and repeats them all. The gateway remembers a successful piece only if it has 32 MiB ([journal 2126](2126-a-long-write-is-repeated-from-its-start.md)).

**Fix.** A sharer's write waits for room, so QEMU repeats nothing. [Journal 2440](2440-a-sharer-waits-for-room.md) has the cost. No guard could have done that, since NBD does not mark the pieces of one request.

**Test.** `lab/reproducers/finds/writes/an_encrypted_guest_undoes_a_sharers_write_after_enospc.py`.
