# 2640: A copy that QEMU cuts anew undid a sharer's write

**Found** as a lead by an independent test of repeated writes, by a model, and then shown on a real QEMU.

**How it showed.** A QEMU with `werror=stop` lost its connection, got EIO for its copy, and stopped. When it was continued, it undid another sharer's acknowledged write (P78).

**Cause.** A standing refusal forbade only a write that covered all its bytes. But QEMU merges 32 requests at a time, and so may cut them anew. With LUKS it also repeats the earlier pieces of 1 MiB, which had succeeded.

**Fix.** A standing refusal also forbids an overlapping write that has the same data in any sector, other than zeros. It keeps a hash of each sector for that, up to 8 MiB for each connection, beyond which any overlap counts.
It also forbids the adjacent writes of exactly 1 or 32 MiB that came before it. The ledger's entry keeps their origin in a word that earlier releases ignore, so its format is unchanged.

At first only the refused connection knew all that, so the copy still passed if the stopped QEMU lost its connection again. Now the ledger's file has each refusal's bytes, origin and hashes, behind the rows that earlier releases read.
A refusal stands for other connections once a flush on any connection has followed it, since QEMU may lose its connection before that flush.

| option | verdict |
|---|---|
| Forbid every write that overlaps the refusal | Tried. The torture tests' new writes got EIO. |
| Forbid every write of 1 MiB near a refusal | It needs no notes, but would fail writes to places that nobody had written. |
| Keep only the forbidden bytes for later connections | A restarted guest could then not write a sector of them. With the hashes, it can write any other data. |
| Keep the hashes in memory alone | A gateway's crash is the usual way to lose a connection. |
| One slot for each sector number, or a ring | A later refusal would overwrite the hashes of one that still stands. |

**Cost.** After a refusal and a flush, a guest with `werror=report` also gets EIO if it repeats a part of that write, or overwrites those pieces with whole ones. So does its successor on that attachment.
That ends with a read there, a retry with no flush between, or 1,024 other writes. A ledger's file grows from 96 to 288 KiB.

**Still open.** A regrouped piece passes if it is all zeros, or if its every sector has changed, and so does one that LUKS and a regrouping together have made short.
Such a piece has the very bytes of a new write by a guest that has seen its error. P78 forbids writing the first, and P22 refusing the second, so no gateway keeps both, and the first option shows what a refusal costs.
After a migration any copy passes ([1902](1902-the-late-copies-that-remain.md)). qcow2 was not tried, since two guests cannot share such an image.

**Tests.** `a_third_copy_is_refused_however_it_is_cut_and_a_smaller_new_write_is_made`, `a_copy_that_is_cut_anew_is_refused_on_any_later_connection`, and
`lab/reproducers/finds/writes/a_copy_that_is_cut_anew_undoes_a_sharers_write.py`, also with `twice`. `a_copy_of_zeros_that_is_cut_anew_is_refused` is expected to fail.
