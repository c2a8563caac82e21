# 4141: Copies were in no budget

**Found by** an independent test of the system's limits, by a model.

**How it showed.** Hundreds of clones that were flattened together took a gateway to several times its `memory_bytes` (P61). Flattenings outlast a restart, so it was killed again and again. Many overwriting guests passed the limit too.

**Cause.** Each volume kept two batches of 4 MiB, with their answers and coded columns, and nobody was charged.

**Fix.** A batch takes room before it reads, and keeps it until it is stored (`index/src/copy/window.rs`). The window belongs to the page cache, so each worker, the steward and each library client has one, for cleaning, flattening and renewal alike.

**Why it cannot deadlock.** Writes never take this room, and a batch that has it waits for no other room in memory. It may wait for ever for servers or for its quota. So after 2 s in which no room has changed hands, the batches that have it no longer keep others out.
A batch that waits looks four times a second whether a snapshot or a guest wants the commit to end, and then leaves the queue.

**Designs that lost,** on paper only:

- The window of reads, with a lane for each volume. An empty lane always admits one, so 300 volumes keep 300 batches.
- The same with a lane for each set of servers. That is a lane for each volume in a large cluster, and in a small one a volume that waits for its quota stops all cleaning.
- Giving up a late batch. On a slow link every batch is late, and nothing would ever be copied.

The lanes were first named by groups. But six servers have many groups, and with two of them hung, 200 flattenings took 2,140 MiB. So they are named by servers, and the same takes 885 MiB.

**Cost.** A worker's volumes together have 16 to 32 MiB in flight, which bounds their cleaning on slow disks. Beside stalled copies that fill the window, the volumes of one set of servers copy one batch at a time.
These are of one run each, on four cores that also compiled, so only the memory can be compared well:

| | before | after |
|---|--:|--:|
| 300 flattenings of 10 MiB, with 2 GiB | 10,142 MiB | 702 MiB |
| 160 overwriting guests on small disks, with 512 MiB | 644 MiB | 358 MiB |
| the same after a kill of the gateway | 1,072 MiB | 378 MiB |
| their writes a second, before the kill | 2,550 | 3,510 |
| their slowest write | 15 s | 27 s |
| a lone flattening of 400 MiB, three times | 3.3 to 5.4 s | 2.4 to 2.6 s |

**What is left.** While servers answer reads and no quorum stores, each distinct set of servers keeps a batch beyond the window, and one more whenever the outage's length doubles. If many such sets are queued, a healthy volume's first batch waits 2 s for each window's worth of them.
The logs that a restart closes take no room. Their data are what the last process had in its budget for unpacked writes, but the fragments in flight are charged to nobody.

**Tests.** Those of `index/src/tests/copy_window.rs`.
