# 1141. N1141: a client that answered again got ENOSPC before its wait was over

**Fixed.** It came with [N1140](1140-a-departed-write-that-waits-for-room.md)'s fix, and lost no data. It broke P35, by which ENOSPC comes only after `wait_for_room_seconds`, and would have paused a live guest.

**How it showed.** On full disks, with `wait_for_room_seconds = 3600`, each of 16 TCP clients sent a write of new blocks and a read of 256 KiB, and took no reply. A second connection to its volume then sent a read.
The clients went on after 9.9 to 11.4 s. Four of them got ENOSPC.

**Cause.** The gateway asked twice whether the write was unwanted: at a refusal, for the disk, and at the write's end, to choose between ENOSPC and a hang-up. If the client's host answered in between, the second answer was no.

**Fix.** The request's ticket remembers a yes. The hang-up now comes at once. Before, it waited for the connection's other requests, and those of a client that has answered again may wait for room for hours.

**What it costs.** Such a client loses its connection, and sends its requests again. The gateway logs that it has dropped it.

**Test.** `a_client_that_answers_again_after_its_write_was_unwanted_is_hung_up_on_at_once` failed before the fix. The case on real processes was played again, and no client got ENOSPC.

**Attacks on N1140's fix that found nothing.** Sixteen guests on two volumes wrote neighbouring sectors of the same new blocks, while the disks were filled and freed five times in each run. Half of the guests kept hanging up
on their writes, or said goodbye, and came back. No write landed after its successor's read, no acknowledged byte was lost, and no guest that stayed got an error. That held on Unix sockets and over TCP.
