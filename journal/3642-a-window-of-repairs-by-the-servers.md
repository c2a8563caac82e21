# The window of repairs goes by the number of servers

## The problem

[A commit changes a seat](3321-a-commit-changes-a-seat.md) while its guest goes on, and yet a dead rack still had calls of 285 to 352 ms, and a p99 of 120 ms where the calm one is 3.

Reads were as slow as writes, and a bare echo took 5 ms, so the calls waited neither for a commit nor for the network. The manager's loop was half idle. A profile showed the hosts' four threads at up to 60% on average over half a second, in waves.
A repair costs its host about 9 ms: a pack, the index, the votes, and handshakes for the bulk lane and the joiner. The calls queued behind that. A shared volume's close takes several such turns, and so its calls were the longest.

[The window](3120-logs-are-retired-a-few-at-a-time.md) did not see this queue. It goes by the quickest demand of each round, so that no liar can shrink it, and some thread always has nothing to do.

## The options

| option | what became of it |
|---|---|
| The window goes by the median demand | Not built. Slow or lying holders would shrink it for everybody. |
| A fixed rate of repairs | Not built. It bounds no queue: on slower machines the same rate overloads. |
| A fixed small window | Not built. A fleet of 600 servers has twelve times the logs to repair, and twelve times the machines to do it. |
| **At most one place for four servers** | Built. With a bounded number of commits in progress, the work ahead of any call is bounded too. |

## What it gains

The method is that of [3640](3640-a-claim-opens-the-volume.md), whose change plays no part here. One rack was killed at 2,000 calls a second, and the next 20 s were watched.

| three runs, ms | 0eda88a1 | with this |
|---|--:|--:|
| exclusive volumes: the longest call | 285; 223; 178 | 46; 69; 36 |
| their writes' p99, which is 3 in a calm fleet | 118; 84; 79 | 19; 18; 16 |
| shared volumes: the longest call | 194; 268; 234 | 77; 41; 59 |
| commits in those 20 s | 1,640; 1,660; 1,600 | 1,640; 1,520; 1,580 |

The target of 250 ms is met. Only one ratio of places to servers was tried.

**The price:** a cluster of up to 32 servers now has eight repairs at a time, however long they take. With commits of a second that is eight logs a second.
