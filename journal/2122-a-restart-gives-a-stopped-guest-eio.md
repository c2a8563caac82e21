# 2122: A restart gives a stopped guest EIO

**Found by** an independent test of repeated writes, by a model.

**How it showed.** After such a restart, the guest got EIO though nobody else had written.

**Cause.** With [the first fix](2022-qemu-repeats-a-write-after-enospc.md), the failed write kept its entry, and its copy was refused as one that is sent again after a lost reply.

**Fix.** With [journal 2120](2120-a-copy-is-cut-anew.md), its entry ends like any other.

**Test.** `lab/reproducers/finds/writes/a_restart_beside_a_stopped_guest_gives_it_eio.py`.
