# Six known defects

Each had been written down and left. All figures are from a machine that was busy with other work.

## A command gave up between two failovers

A call looked for a leader for 15 s, and one takeover takes 5 to 10. With four in a row, 6 of 67 commands failed. Now none of 61 does.

| option | |
|---|---|
| a longer timeout | a dead etcd is then slow to show, and no number suits every `takeover_seconds` |
| **count from the last sign that a leader will come** | a waiting manager says whether it reaches etcd. If it does, someone will lead. Two minutes at most |

A silent manager also cost each round 3 s, in which a leader could come and go. The first cure (04adbc0) left such a manager
alone for a while. But every command is a new process, and paid the 3 s again. Now the next manager is dialled after 250 ms, and the first
handshake goes on beside it. It is not given up, since in a storm that wastes the leader's work.

## A restore made revoked keys good again

Now the manager signs each revocation, and every server keeps them all. They come back first in a recovery, and one correct server is enough.

- **Not one signed list.** Every change of a key would send all of it to every server.
- **In a file of its own, not in the store.** The server decides nothing by it, so the protocol need not know. If the file is
  damaged it counts as empty, and the manager sends it again.
- **No new key in the record.** That would bring changed keys back too, but it collides with the node's own reminder. The node joins again.
- Reading the design as a thief found a race. A revoked admin could add another admin, or force `resume`, before any server had
  reported. Both now wait for the servers' 4 s.

## A call of 32 s in torture

It was the lab's partitions, not the product. Seed 208 passed 16 times, on one or two crowded cores and on a busy disk. One run had a call of
7.8 s, in round 5: a server had just restarted, another was dead, and the manager was cut off. To learn who was calling on the new links, the relay read
`/proc/net/tcp`, and held them meanwhile. That is a second fault, so writes rightly stalled. The file lists every socket of the machine, and a
fleet that runs beside it has a million.

| 400,000 idle sockets, one core shared with six busy loops | slowest call |
|---|---|
| the relay lists all sockets | 65.5 s |
| it asks the kernel for the one | 4.7 s, in the last stand, where calls may stall |

The files of the two first runs are gone, so that this was their cause is an inference. Torture now prints when its slowest call began.

**Wrong guesses.** Three waits of a lying client, which add up to 32 s too. TCP's retries of a SYN, which add up to 31.

## A gateway took twice its `memory_bytes`

It was worse than that. The setting counted requests only. It left out what workers have in flight, writes that had begun to arrive, the
buffer that an idle connection kept from its last write, and 32 MiB for each stalled server on each worker. Now the setting is the whole process: 384 MiB and
96 for each worker are set aside, and requests get half of the rest. The default went from 1 to 2 GiB, so that eight workers still fit.

| peak in MiB, 16 volumes, 256 connections, one run each | before, at 1,024 | at 1,024 | at 2,048 | at 512 |
|---|---|---|---|---|
| 4 KiB, three writes in four | 1,658 | 676 | 1,290 | 375 |
| 4 KiB writes, a server paused | 2,048 | 824 | 1,662 | 411 |
| 1 MiB writes, a server paused | 2,422 | 868 | 1,630 | 440 |
| 16 MiB writes | 4,855 | **1,116** | 1,384 | **662** |

A volume may always have one request in hand, so that stalled ones shut no other out. With 16 writes of 16 MiB that passes a small setting. It is stated, not cured.
Going by the process's real size was not tried: the allocator keeps freed memory for 15 s, so guests would stop for that long.

## Deleted volumes

Their records are still kept for good. 100,000 were made and deleted on 36 servers, with 8 groups each. One run:

| for each deleted volume | the manager | each server that held it |
|---|---|---|
| on disk | 185 bytes in a back-up, 340 in the database | 310 bytes |
| memory, just after a start | 0.9 KB | at most 2.6 KB, with what the allocator keeps ready |
| CPU at a start | 7 µs | 37 µs |
| CPU for a comparison with its peers | | 24 µs |

Every new manager also sent every server all of them again. Now a server's cursor says up to which revision it has heard. The status, and a move, no longer go over them.

**Not built: forgetting them.** A signed list of a group's living volumes would bound it all. But it deletes by omission, and a restored manager that has missed
a volume would destroy it. Or the manager alone could forget, once all members have the record; it must then still tell a deleted volume from one that it has lost.

**The idle manager misses 0.5% of a core** with 600 servers. Answering in four bursts a second halved its wake-ups, and gave 1.69, 1.46 and 1.75%
against 1.69, 1.70 and 1.92% just after a start. Once the old one's reports had spread out it took 4.1%, which bursts rule out. What is left is 27 µs for each report. Only
reports every 4 s would meet the aim, and a dead server would then be noticed four times later.

## A volume that outgrows its servers

Its list of groups still never changes. `create --grow-to` gives it the list of the larger size. `resize` refuses when the growth, if it were
filled, would not fit in one of its servers while others are left out. A volume that is on every server may still promise more than there is, as any thin one may.
