# 2022: QEMU repeats a write after ENOSPC

**Found by** a review of the independent tests' causes, by a model, and then shown on real processes with a client that sends what QEMU does.

**How it showed.** A sharer's write runs out of space halfway, and gets ENOSPC. By default QEMU stops its guest, flushes, and sends the write again when it is continued. Another sharer has read the first block and replaced it, and the copy undoes that.

**Cause.** The gateway forgot how far a request had come as soon as it had answered.

| option | verdict |
|---|---|
| A write that has begun waits for room for ever | A guest that fills the disks would hang, and never get to free anything. |
| Such a write gets EIO | QEMU would not repeat it, but every sharer that fills the disks would get an error in place of a pause. |
| Set the room aside before a write begins | A write spans several logs, and no sharer knows what the others take. |
| Leave out what the first copy has done | The write may be new, and would then be lost in silence. |
| Refuse the copy | It is safe, but no paused guest could go on. |
| **Read what the first copy has done. Leave it out if it is there, and refuse the copy otherwise** | Chosen. A new write takes effect at that read, and a repeated one changes nothing. |

The failure stands after a flush, like the refusal of [a second copy](1902-the-late-copies-that-remain.md).

**Cost.** A new write of other bytes over the whole range gets EIO too, until the client has read the range, written a part of it, or made 1,024 other writes.

**What it does not cover.** After a lost connection the copy is judged like any that is sent again, so equal bytes are refused. After a migration it looks new, which is the open bug of `werror=stop`.
An exclusive guest is not guarded. Only its own later write could be undone, which it must have sent while the first was in flight, and a page that it touches meanwhile would cost it an error.

This first form caused four bugs, and [journal 2120](2120-a-copy-is-cut-anew.md) has the design that replaced it.

**Since replaced.** A sharer is no longer told ENOSPC, and this guard is gone ([journal 2440](2440-a-sharer-waits-for-room.md)).

**Tests.** `lab/reproducers/sharer_repeats_after_enospc.py`.
