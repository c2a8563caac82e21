# 1143. N1143: a host that died with a full socket was never taken for gone

**Fixed.** It was a case that [N1140](1140-a-departed-write-that-waits-for-room.md)'s fix had missed. It cost time, and no data.

**How it showed.** On full disks, a TCP client sent a write of new blocks and a read of 32 MiB, and then took nothing. A new connection's read had no answer after 19 s, though GUESTS speaks of 10 s.

**Cause.** A probe's 10 s began when its byte had been written to the socket. A socket that is full of replies takes no byte.

**Fix.** The time also runs while the socket is full.

**What it costs.** N1140's cost for a client that takes nothing for 10 s now applies whatever the size of its unsent replies.
A probe queues behind those replies, so the cost also falls on a client that takes them too slowly to reach it in 10 s. One that took 100 kB a second of a 16 MiB reply was hung up on.

**Test.** `a_write_is_unwanted_though_its_socket_has_no_room_for_a_probe` failed before the fix. In the case on real processes, the read is now answered.
