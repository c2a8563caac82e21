# 1144. N1144: a stalled client was hung up on for a connection that had left

**Fixed.** It came with [N1140](1140-a-departed-write-that-waits-for-room.md)'s fix, and [N1143](1143-no-room-for-a-probe.md)'s made it reach clients with full sockets. It lost no data.

**How it showed.** On full disks, a TCP client sent a write of new blocks and a read of 16 MiB, and took nothing for 17 s. A second connection sent a read, and hung up 1 s later. The first client was hung up on, though nobody waited for it any more.

**Cause.** A client stays awaited until it has been seen, whatever becomes of the request that waited.

**Fix.** Each barrier is counted at the clients that it waits for, until it is dropped or holds up nothing. A write is unwanted only while its client has such a waiter. Nothing changes in what a barrier holds up.

**What it costs.** A small allocation for each request that meets another connection's write. An arrival that waited for several clients counted at all of them until the last had been seen, which [N1261](1261-a-passing-connection-revived-a-waiter.md)'s fix ended.
One that has passed a client that could not be probed still counted too, which was [N1201](1201-an-arrival-that-has-passed-still-counts.md).

**Tests.** `a_silent_clients_write_is_unwanted_only_while_another_connection_still_waits` and `a_connection_whose_wait_is_over_makes_no_write_unwanted` failed before the fix. In the case on real processes, the client now keeps its connection.

**Attacks on the fixes of N1141 to N1143 that found nothing.** These ran on real processes, over TCP, before and after this fix.

- A client with a full socket kept its connection while three servers were paused for 13 s and another connection waited for its write. The disks had room.
- On full disks it kept its connection if nobody waited for it, also after an earlier wait of 5 s that it had answered.
- A host whose socket dropped every packet was taken for gone after 11 s.
- Sixteen guests wrote adjacent pairs of sectors of the same new blocks, so that their writes could be merged, while the disks were filled and freed five times and half of the guests kept hanging up. No write landed late or was lost, and no guest that stayed got an error.
