# 2121: A restart forgets a failed write

**Found by** an independent test of repeated writes, by a model.

**How it showed.** The gateway of a guest that had stopped at ENOSPC was restarted. The guest was continued, and undid another sharer's write.

**Cause.** Only the connection knew what had taken effect, and QEMU had merged the copy with its neighbour.

**Fix.** The effects of [journal 2120](2120-a-copy-is-cut-anew.md) are in the ledger's file, at the cost given there.

**Since replaced.** A sharer is no longer told ENOSPC, and this guard is gone ([journal 2440](2440-a-sharer-waits-for-room.md)).

**Test.** `lab/reproducers/finds/writes/a_restart_beside_a_stopped_guest_undoes_a_sharers_write.py`.
