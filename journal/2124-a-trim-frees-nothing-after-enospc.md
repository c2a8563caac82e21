# 2124: A trim frees nothing after ENOSPC

**Found by** an independent test of repeated writes, by a model.

**How it showed.** After a preallocation's ENOSPC and a flush, a trim succeeded and gave no space back.

**Cause.** With [the first fix](2022-qemu-repeats-a-write-after-enospc.md), it was taken for a copy, found zeros, and left just those blocks out.

**Fix.** A trim is never the copy of a write ([journal 2120](2120-a-copy-is-cut-anew.md)).

**Since replaced.** A sharer is no longer told ENOSPC, and this guard is gone ([journal 2440](2440-a-sharer-waits-for-room.md)).

**Test.** `lab/reproducers/finds/writes/a_sharers_trim_succeeds_and_frees_nothing.py`.
