# 1145. N1145: a host that dies with no byte left for a probe is not taken for gone

**Open.** It is what is left of [N1140](1140-a-departed-write-that-waits-for-room.md). It costs time, and no data.

**How it showed.** It was found by reading. On full disks, with `wait_for_room_seconds = 3600`, a TCP client sent a write of new blocks. Nine connections then each read another block, and the client's socket was made to drop every packet.
A new connection's read of the write's bytes had no answer after 30 s. Without those nine connections, it was answered after 11 s.

**Cause.** A probe is one byte of the next reply, and replies have only six or seven bytes in common. Once those are used up, nothing is sent, so nothing can go unanswered.

**How long it lasts,** by reading. Until the write gets room, its `wait_for_room_seconds` are over, or TCP's keep-alive ends the connection, which takes about 12 minutes with Linux's defaults. Only requests that overlap the write wait.

**Test.** `a_write_is_unwanted_though_its_host_has_died_with_no_byte_left_for_a_probe` is expected to fail. Its socket is a fake, and so has no keep-alive.

**Considered, and not built.** The 10 s could run while no byte is left. But then a live client that answers everything would be hung up on, merely because seven connections have come during its write's wait.
A shorter keep-alive would tell the living from the dead. But it would also end connections after a short cut of the network while the disks have room, unless it were switched on and off with each wait for room.
