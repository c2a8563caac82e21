# 1412. N1412: on full disks, short waits during one cut end a client's connection

**Open.** It is a cost of [N1264's fix](1264-keep-alives-ended-a-connection-in-a-cut.md), which saw it on real processes, and had no test. It breaks P22 for a client that does not connect again, and loses no acknowledged write.

**How it shows.** A TCP client's write waits for room, the gateway has no byte left to probe it with, and the client is cut off. Ten other connections in turn each wait for that write for two seconds. None waits long enough for
the client to be taken for gone, but its connection ends.

**Cause.** Each wait asks for a keep-alive, and Linux ends a connection once nine in a row have gone unanswered.

**Test.** `a_client_with_no_byte_left_outlives_ten_short_waits_in_one_cut` is expected to fail. It counts the keep-alives on a fake socket.

**Not built.** The gateway could stop asking before the ninth. A host that has come back would then have nothing to answer, so the next long wait would either take it for gone or bring back [N1145](1145-a-host-that-dies-with-no-probe-left.md).
A higher count for the socket would only put the end off, and would keep dead hosts' connections for hours. One wait of 16 s ends the connection anyway, as [N1140](1140-a-departed-write-that-waits-for-room.md) chose.
