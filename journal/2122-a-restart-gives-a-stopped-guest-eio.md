# 2122: A restart gives a stopped guest EIO

**Found by** an independent test of repeated writes, by a model.

**How it showed.** After such a restart, the guest got EIO though nobody else had written.

**Cause.** With [the first fix](2022-qemu-repeats-a-write-after-enospc.md), the failed write kept its entry, and its copy was refused as one that is sent again after a lost reply.

**First fix.** With [journal 2120](2120-a-copy-is-cut-anew.md), its entry ended like any other.

**Open again.** Since [journal 2440](2440-a-sharer-waits-for-room.md) the write waits, so it is in flight at the restart and is really sent again. If it has changed nothing, the stopping gateway forgets it, and the copy is made.
Otherwise the copy gets EIO, as P79 demands. To make only its rest, the ledger would have to store what was done, and take any equal write for the copy. A new one would then be lost in silence.

One safe way was not built. The gateway could store which runs were done, read them when the copy comes, and make only the rest if they hold the copy's data. That is right for a new write too, whose equal bytes take effect at that read.
It needs a new kind of row, and a refusal that comes only after the read. It would not help [2043](2043-errors-after-a-clean-restart.md), [2049](2049-a-refusal-renews-itself.md) or [1800](1800-late-copies.md), where the data differ.

**Test.** `lab/reproducers/finds/writes/a_restart_beside_a_stopped_guest_gives_it_eio.py`, which is expected to fail, and `a_write_that_waited_for_room_at_a_clean_stop_is_made_later_unless_it_had_begun`.
