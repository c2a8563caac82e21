# 2640: A copy that QEMU cuts anew undid a sharer's write

**Found** as a lead by an independent test of repeated writes, by a model, and then shown on a real QEMU.

**How it showed.** A QEMU with `werror=stop` lost its connection, got EIO for its copy, and stopped. When it was continued, it undid another sharer's acknowledged write (P78).

**Cause.** A standing refusal forbade only a write that covered all its bytes. But QEMU merges 32 requests at a time, and so may cut them anew. With LUKS it also repeats the earlier pieces of 1 MiB, which had succeeded.

**Fix.** A standing refusal also forbids an overlapping write that has the same data in any sector, other than zeros. It keeps a hash of each sector for that, up to 8 MiB for each connection, beyond which any overlap counts.
It also forbids the adjacent writes of exactly 1 or 32 MiB that came before it. The ledger's entry keeps their origin in a word that earlier releases ignore, so its format is unchanged.

| option | verdict |
|---|---|
| Forbid every write that overlaps the refusal | Tried. The torture tests' new writes got EIO. |
| Forbid every write of 1 MiB near a refusal | It needs no notes, but would fail writes to places that nobody had written. |
| Keep the forbidden bytes for later connections | A restarted guest could then not write a sector of them. |

**Cost.** After a refusal and a flush, a guest with `werror=report` also gets EIO if it repeats a part of that write, or overwrites those pieces with whole ones.

**Still open.** A later connection knows only the refused request's own place. So a copy that is cut anew passes if the stopped QEMU loses its connection again, as any does after a migration ([2441](2441-an-attempt-to-refute-no-cure.md)).
So does a regrouped piece that is all zeros, or whose every sector has changed, and one that LUKS and a regrouping together have made short. These rest on reading.
qcow2 was not tried, since two guests cannot share such an image.

**Tests.** `a_third_copy_is_refused_however_it_is_cut_and_a_smaller_new_write_is_made`, and `lab/reproducers/finds/writes/a_copy_that_is_cut_anew_undoes_a_sharers_write.py`, which is expected to fail with `twice`.
