# 0161. H21: a stalled group stopped the volume's other groups, and stalled writes stopped reads

**How it showed.** With two of twelve servers paused, 8 MiB of writes to a group without a quorum stopped every other request of that volume on that worker.

**Cause.** A volume had one queue and one window on each thread, and stalled writes filled the window.

**Fix.** The reads of one group form a lane, and so do its writes. A lane with nothing in flight may start one subrequest beyond the window (`crates/client/src/disk/scheduler.rs`).

**Test.** `lab/reproducers/stalled_group.py` fails without the fix and passes with it. It first took an extent for stalled after one second, and took for granted that s0 and s1 share only some groups. It now looks for such a pair, and
waits longer, so that it depends neither on speed nor on the placement.

**Cost.** Up to two more subrequests in flight for each group of a volume, also when nothing is stalled. That was not timed. Beside a full window, a healthy lane makes one subrequest at a time.

**A volume's other connections.** Once stalled writes held a volume's share of the gateway's memory, none of its connections was read. Now one that holds nothing may still take a block, and a larger request [in parts](0135-a-gateways-memory.md), as long as the shared budget has
room (`crates/gateway/src/budget.rs`). `stalled_group.py beside` fails without that and passes with it. A volume can hold 1 MiB more than before, and such a connection makes one request at a time. If it stalls too, it is read no further.

**Still open.** A connection whose own stalled requests reach 1,024, or 64 MiB, or its volume's share, is not read any further. Nor is one with a stalled write, if its volume has [4,096](0980-a-flood-of-small-writes.md). `stalled_group.py deep` shows it, and is expected to fail.

*No cure exists.* Let a client send k writes of fresh random data to the stalled group, and then a read of a healthy one. NBD is one stream, so the gateway reaches the read only by taking all k writes. It may not fail them, since servers that are away give no guest an error (P22), and to
hang up is an error for a client that does not reconnect, while one that does sends the same again. So it must keep their data until the group is back, and the servers that are up keep only a bounded amount of unfinished writes for it. Whatever the gateway's bound is (P61), some k passes it. A higher limit
would only move the point. The same holds for stalled writes on enough connections.
