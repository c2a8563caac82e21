# 2329: A standby's write that fails with `OutOfRange` fences the running guest

**Found by** an independent test of the clients, by a model.

**How it showed.** A standby in the library wrote past the end, or wrote no bytes. Nothing was written, but the holder was fenced (P100, P49).

**Cause.** The takeover began before the request was checked.

**Fix.** That of [2328](2328-a-refused-read-stops-a-volume-with-a-rate-limit.md).

**Test.** `lab/reproducers/finds/clients/a_standbys_refused_write_fences_the_holder.py`.
