# Limits, loud neighbours and overload

**Problem.** A tenant at full blast may at most double a quiet neighbour's p99. `stonework-lab measure neighbours` gives a
quiet reader and a quiet writer 400 requests of 4 KiB a second each, and puts a loud volume on the same six servers and the
same disk. At `9146685` the loud one raised their p99 by 1.3 to 22 times. Giving it a gateway of its own hardly helped.

The server already shared each turn by key ([0008](0008-links-and-the-servers-loop.md)). That cannot be enough: a quiet
write shares its sync, and the disk, with all that the loud one has sent, and two volumes of one gateway have one key.

| option | outcome |
|---|---|
| serve quiet requests first | not built for this: the wait is at the disk, and the quiet write took 24 ms there |
| the server holds the loud volume's requests back | not built: it cannot cut a 1 MiB run short, the sixth server would fall ever further behind, and the client would take it for slow and send again |
| the server asks, and the client sends less | chosen |

A server names a volume that has taken three times the work of all others together for 50 ms, while those are in use. It
finds it by a majority vote, at a fixed cost however many volumes there are. On the word of f+1 members of a group, so
that liars cannot slow anyone down, the client keeps about 384 KiB in flight, in runs of 128 KiB. A volume that is alone
is never eased, nor is the hottest of the main load, which has under a third of it.

The quiet p99 over that with no neighbour, for reads and then writes. Before is one run; after is the median of three, and
the worst, at `b08f858` with builds on the other cores. Alone, the quiet p99 was 0.6 to 0.8 ms and 2.2 to 5.1 ms.

| the loud one | one gateway: before | after | two gateways: before | after | the loud one keeps |
|---|---|---|---|---|--:|
| 4K reads | 2.4, 1.7 | 1.6 (7.5), 1.2 (3.8) | 1.3, 2.2 | 1.2 (1.2), 1.3 (1.3) | 65% |
| 1M reads | 9.9, 5.6 | 1.5 (6.1), 1.1 (2.7) | 6.1, 4.3 | 1.1 (1.2), 1.0 (1.3) | 46% |
| 4K writes | 4.7, 2.9 | 1.2 (1.4), 0.8 (0.9) | 1.7, 2.0 | 1.0 (1.3), 0.7 (1.2) | 35% |
| 1M writes | 21, 16 | 1.4 (1.5), 1.0 (1.0) | 19, 14 | 1.3 (1.4), 1.2 (1.4) | 29% |
| the mix | 8.5, 12 | 1.5 (1.8), 1.0 (1.4) | 3.1, 22 | 1.4 (1.5), 1.3 (1.7) | 29% |

Every median is under 2. Two steps of the 30 were far over it, both beside reads and within 20 s of the fill, when the stores
are tidying up. We did not find their cause.

**The price is the loud volume's throughput**, so `limits.ease_loud_volumes = false` turns it off. The first window, 256 KiB
in runs of 64, left writes 20 to 26% of their rate for no visible gain. With reads counted at half their bytes, large ones
raised a quiet read's p99 2.4 times.

**Not covered.** Two loud volumes of like size do not dwarf each other, and neither is eased; give them limits. A client
that ignores the plea is held only to its key's share of a turn.

**Limits** are in the volume's signed record, and the gateway keeps them: a request waits until the earlier ones are paid
for, less a burst of 100 ms. Each thread books only its first waiting request. Booking all at once is simpler, but then
lifting a limit would not free the requests that had been booked under it. Servers do not enforce limits: each sees only
a part of a volume's traffic, and an uneven one.

**Overload.** The main load's mix in a closed loop on 16 volumes, one run each:

| requests outstanding | 128 | 1,024 | 8,192 | 65,536 | 262,144, on 256 connections |
|---|---|---|---|---|---|
| before: thousands a second | 29.8 | 39.0 | 36.7 | 33.1 | 32.0 |
| the gateway's MB | 390 | 422 | 722 | 1,040 | **4,253** |
| after: thousands a second | 30.6 | 41.2 | 38.9 | 36.9 | 42.9 |
| the gateway's MB | 394 | 398 | 658 | 878 | 2,144 |

The gateway's budget of 1 GiB counts requests, but one in flight is also held as pieces and as sealed records. Each volume
had a window of its own on each thread, so all of that could be in flight at once. Now a thread with 16 MiB in flight gives
each volume only 512 KiB. That was still twice `memory_bytes`, until [0055](0055-known-defects.md). The servers stayed under 660 MB, their caches included.
