# 1145. N1145: a host that dies with no byte left for a probe is not taken for gone

**Fixed.** It was what was left of [N1140](1140-a-departed-write-that-waits-for-room.md). It cost time, and no data.

**How it showed.** It was found by reading. On full disks, with `wait_for_room_seconds = 3600`, a TCP client sent a write of new blocks. Nine connections then each read another block, and the client's socket was made to drop every packet.
A new connection's read of the write's bytes had no answer after 30 s. Without those nine connections, it was answered after 11 s.

**Cause.** A probe is one byte of the next reply, and replies have only six or seven bytes in common. Once those are used up, nothing is sent, so nothing can go unanswered.

The wait lasted until the write got room, its `wait_for_room_seconds` were over, or TCP's keep-alive ended the connection after about 12 minutes.

**Fix.** While a probe has no byte, a request waits for that client, and its write is being refused for lack of room, the gateway asks its kernel for a keep-alive every 6 s. The host counts as silent once it has left one unanswered for 10 s,
which is 16 s after its last packet, and no sooner after the first was asked for. The kernel tells that time.
Silence only makes a write unwanted, and that write keeps its claim until it has ended. An answered keep-alive proves nothing, and lets no request pass. So the rule behind P45 is as it was.

At first every idle connection got a keep-alive every 6 s, which brought [N1264](1264-keep-alives-ended-a-connection-in-a-cut.md).

**What it costs.** A client that has no byte left now shares N1140's cost: on full disks, while a request waits for its write, it is hung up on if two keep-alives in a row are lost. N1264 has the rest.

**Tests.** `lab/reproducers/dead_host_on_full_disks.py` failed before the fix. It also checks that a live host keeps its write, that nothing lands late, and that an idle connection outlives the cut.
`a_write_is_unwanted_though_its_host_has_died_with_no_byte_left_for_a_probe` plays the rule with a fake socket.

**Attacks that found nothing.** These ran before N1264's fix, on real processes and full disks, while a read waited for the write of a client with no byte left. The client used TLS, or took no reply, or sent writes until the gateway read no more, or sent keep-alives of its own,
or lost every packet for 5.5 s at a time. The gateway was also paused for 18 s. No client was hung up on. Then each host died, each read ended, and no write landed late. [N1262](1262-keep-alives-judged-a-client-with-a-byte-left.md) was found by reading.

**Considered, and not built.** The 10 s could run while no byte is left. But then a live client that answers everything would be hung up on, merely because seven connections have come during its write's wait.
