# 2120: A copy is cut anew

**Found by** an independent test of repeated writes, by a model.

**How it showed.** A real QEMU was continued after ENOSPC, and undid another sharer's write.

**Cause.** QEMU merges 32 requests at a time, and groups them anew when it is continued. But [the first fix](2022-qemu-repeats-a-write-after-enospc.md) knew only a copy that covered the whole failed write, on the same connection.

**Fix.** A failure after which some bytes have changed is no longer a kind of refusal. It leaves *effects*: runs of bytes, each with its kind and a digest of its data. After a flush they stand in the ledger's file, for the whole attachment.
A change of the same kind that overlaps one reads those bytes. If they are there, it leaves them out. If not, it reads the whole effect, and is refused only if the digest shows that somebody else has written there.

| option | verdict |
|---|---|
| Take the first fix back | The loss is worse than the errors that it caused. |
| Refuse other bytes once, with no digest | Each piece of a rewritten range would cost an error with no other writer, and `werror=stop` would undo a write at its next copy. |
| A digest for each block | It would refuse only the blocks that were replaced, but takes 64 KiB of notes for one write. |
| **One digest for each run** | Chosen. |

**Cost.** A ledger has 32 KiB more. A sharer's write is hashed if it comes in parts or fails, which was not timed. The first overlapping write of other bytes reads the whole run.
A new write gets EIO if another sharer has changed any of that run, until its client reads or trims there, or makes 1,024 writes.

**Still open.** A guest that is migrated while it is stopped meets a gateway without those notes. The refusal after a lost connection still knows only a copy that covers it, which matters with `werror=stop`.
By reading, a copy of `NO_HOLE` zeros reserves nothing where another sharer has trimmed its effect.

**Since replaced.** A sharer is no longer told ENOSPC, and this guard is gone ([journal 2440](2440-a-sharer-waits-for-room.md)).

**Test.** `lab/reproducers/finds/writes/a_guest_that_is_continued_after_enospc_undoes_a_sharers_write.py`.
