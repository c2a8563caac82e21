# 1140. N1140: a departed client's write that waits for room holds up the next connection

**Open.** It costs time, and no data. It breaks P35, by which reads go on while the disks are full.

**How it showed.** The audit's `abuse` fills the disks, ends the writer whose last write has waited for 20 s, and then has 20 s to read everything on a new connection. That limit ran out in the check at `b7eeade`.
This wait was found in the search for the cause. The logs do not show how much of those 20 s it took.

A client sent a write of new blocks to full disks, and 2 s later a new connection read another block:

| `wait_for_room_seconds` | the writer stays connected | the writer has hung up |
|--:|--:|--:|
| 20 | 0.1 to 0.2 s | 18 to 19 s |
| 35 | 0.1 s | 33 to 34 s |

**Cause.** A connection's first request claims the whole volume, and so waits for every write of a client that has gone, which P45 promises. A write that waits for room is tried again until its time is over, though nobody awaits its reply.
By the code, the new connection's trims wait too, which could have made that room.

**Why it is not fixed.** No fix was tried. Such a write could end with ENOSPC at its next refusal, once its connection has closed. That needs a way for the gateway to tell the client's threads, which cannot cancel a request now.

**What to do.** Wait, or make room by deleting another volume. It matters most where `wait_for_room_seconds` is long.

**Test.** `lab/reproducers/hang_up_on_full_disks.py` is expected to fail. With the argument `control` the writer stays connected, and it passes.
