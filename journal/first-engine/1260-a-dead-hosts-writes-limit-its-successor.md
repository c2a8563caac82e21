# 1260. N1260: a dead host's stalled writes limit its successor to one write at a time

**Open.** It is a price of [N980](0980-a-flood-of-small-writes.md)'s fix, and a case of [H21](0161-a-stalled-group.md). It costs time, and no data.

**How it showed.** It was found by reading, and then played with real sockets and a fake disk. Four TCP connections had 1,024 stalled writes each. A fifth was let in, and then the host of the four died.
The fifth's second write did not start while its first was in progress. This was not played on real processes.

**Cause.** A volume with 4,096 writes in hand reads on only from connections that have none. A write cannot be cancelled, so it counts until it ends. A connection that this limit holds back waits for no claim, so nobody probes the dead host,
and its writes do not become [unwanted](1140-a-departed-write-that-waits-for-room.md).

**How long it lasts.** Until the servers are back, or have room, or `wait_for_room_seconds` are over. On full disks, a new connection ends it sooner, since its first request waits for the dead host's writes, unless that host has no byte left for a probe.

**Test.** `a_dead_hosts_stalled_writes_do_not_limit_its_successor` is expected to fail.

**Considered, and not built.**

- The writes of a client that is silent or gone could be left out of the count. But each new write is still compared with them, so a hostile guest could bring N980 back.
- Each connection could be allowed several writes beyond the limit. That multiplies N980's bound by as much, and only moves this limit.
- A connection that is held back could ask all clients to show themselves, as an arrival does. That would help only on full disks. Under a heavy load it would use up live clients' bytes for probes, and such a client can be hung up on.
