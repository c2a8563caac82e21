# 0072. Bursts, and a window that follows the queue

**The problem.** A server called a volume loud if it took three quarters of the work, whether or not the server was busy
([0037](0037-limits-and-neighbours.md)). A guest's ordinary burst does that, and was then held to 384 KiB in flight for most of a second. Two loud
volumes of like size were never eased at all. The aim now: no volume is slowed while there is room, and when there is none they share equally, and a
quiet volume keeps a p99 of 5 ms for reads and 10 ms for writes.

| option | outcome |
|---|---|
| no easing | measured: beside 1 MiB writes a quiet read's median went from 0.5 to 6.7 ms, against 1.2 to 1.5 with either kind of easing |
| fair queueing in the server, with no message | not built. It would delete most, but the queue is also in the link, the disk and the gateway, and a 1 MiB run cannot be cut short there |
| the client alone follows its latency, as in PARDA | not built. It cannot tell whether it has a neighbour, so a lone volume would pay; and a late liar adds to what it measures |
| the server says "no room", and each client halves and doubles its own window | not built: such windows never converge to equal ones |
| whoever has the queue keeps one window, and names it to all its busy volumes | chosen |

Every 50 ms the window shrinks by a third if there was no room, and grows by a quarter if there was. It starts at 6 MiB and is withdrawn above that, so a
burst of 200 ms that does fill the servers meets no window under 1.7 MiB, and one hiccup of a disk costs nothing. A client takes the (f+1)th narrowest window of
a group. The majority vote and the client's doublings are gone, but this is more code than before, not less.

**Wrong guess: a fixed delay.** "No room" was at first a mean delay over 2 ms behind a queue of 256 KiB. On a disk whose syncs took 25 ms under other
work, a loud writer kept 21% of its rate and the quiet ones gained nothing. So the delay must also be twice what a sync takes while the queue is short.

**Wrong guess: the queue is at the servers.** With both volumes on one gateway the loud one kept all its rate, the servers had room, and the quiet one
waited in the worker. Halving the servers' threshold changed nothing. So a worker keeps a window too, by the same rule, when it spends most of its time in
turns of over 1 ms.

**Numbers.** Six servers with data in memory. The load average was 100 to 220 on 32 cores, and a quiet read's p99 with *no* neighbour was 5 ms or far more. So
the counts mean something, the medians a little, and the tails nothing.

| | before | servers' windows | and workers' |
|---|--:|--:|--:|
| 8 bursty guests, 1,000 a second: runs that had a window, of 20,200 | 2,258 | 0 | 1,813, at twice the load average |
| the same at 2,000 a second, of 34,000 | 13,979 and 12,430 | 7,678 | 10,680 |
| what a loud volume keeps beside a quiet one on another gateway, over five kinds of blast | 22 to 55% | 45 to 137% | |
| the quiet read's median there, ms | 1.5 to 4.2 | 1.3 to 4.1 | |
| one gateway with one worker: the quiet read's median beside 1 MiB reads, 1 MiB writes and the mix, ms | | 23, 16, 15 | 6.6, 6.1, 4.8 |
| one gateway with all its workers: the same | 10, 8.8, 8.3 | | 13, 10, 16 |

The last row is against the new rule. There the threads waited for a core rather than in any queue of ours, which no window here sees, while the old rule
cut the loud volume to a third whatever the reason. The bursty load's p99.9 was the machine's, with easing or without: 154, 181 and 196 ms for old, new and none.

A last pair of runs on one gateway, at a load average of 50 to 70, says the same. The loud volume kept 45 to 93% of its rate, against 23 to 61%. The quiet read's
median was 3.3 to 6.9 ms against 2.5 to 2.9, and its p99 14 to 29 against 9 to 12 (with no neighbour, 10 and 6). If a quiet machine agrees, a worker's limit
of 1 ms for a turn is the first thing to lower.

**On machines of their own** (8 cores, one gateway, three runs each; the median and the range). The machines had noisy neighbours.

| | the old rule | windows | windows, with a turn of 100 µs and a delay of 400 µs |
|---|--:|--:|--:|
| a quiet read's p99 beside 1 MiB reads, ms | 5.1 (3.4-8.0) | 19.6 (17.9-20.1) | 4.7, 16.4, 6.7, 2.4 |
| beside 4 KiB writes | 2.8 (2.4-3.3) | 8.5 (8.1-9.1) | 2.8, 5.8, 6.4, 3.9 |
| beside the main load | 5.1 (4.4-5.4) | 15.8 (15.3-17.1) | 4.0, 7.3, 6.8, 4.6 |
| what the loud volume keeps | 39 to 60% | 57 to 110% | 35 to 87% |
| 8 bursty guests at 4,500 a second: write p99.9, ms | 80, 87, 305, 390 | 16, 25, 112, 164 | 101, 421, 682, 1,386, beside 109, 657, 221, 351 for the windows |

**So the bound of 5 ms is missed, and a quiet neighbour is worse off than it was,** while bursts are punished far less. With two gateways its p99 was 4 to 11 ms, against 2 to 5.5. Lower limits nearly
restore it, but seem to bring the bursts' tail back, and their cost to the main load is not known. They were not taken. Probably the quiet volume waits for a core, which no window sees.

A model in the server's tests shows what the machine could not: two loud volumes get the same window, and the delay stays between 1 and 3 ms.

**New loads.** `--pattern bursty` gives each guest its own busy spells, and `--pattern unaligned` shifts every request as a partition at sector 63 does.
