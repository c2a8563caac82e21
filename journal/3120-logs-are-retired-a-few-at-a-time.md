# Logs are retired a few at a time

## The problem

At the full counts a dead rack stalled guests for up to 13 s ([1911](1911-the-full-counts-and-the-full-rate.md)). A guest pauses from its holder's petition for a new log until the manager has signed. The manager told a fifth of all holders at once,
so each of them waited for the whole queue. The logs had lost one member of six and could have gone on. The waiting was in the wrong place.

## The options

| option | what became of it |
|---|---|
| A fixed window of 32, in the order of the volumes' ids | An earlier probe. With 48 servers and 3,200 volumes, in one run of a release build, the longest call fell from 5.1 to 0.61 s. A fixed number is too many for a slow manager, and too few for holders whose commits take a second. One host that never answers could hold all places. |
| A window that follows the length of the manager's own line of petitions | Not built. It sees no queue at the servers, in the checks of votes or in etcd. |
| A window that follows the mean or the median time of a demand | Not built. Slow or lying holders would shrink it for everybody. |
| **A window that follows the quickest demand of each round** | Built. A queue on the common way delays even the quickest, and a liar can delay only its own. It starts at 8, and grows by half in each round until the quickest takes 25 ms more than 1.5 times the best so far. |

Three rules keep a host from clogging it. A place is given up after about a second. A host has at most half of the places. Among equally urgent logs the hosts take turns, without which two liars that answer just in time would hold everything.
Hosts that are out of touch or late share 32 demands a tick outside the window. Telling all of those at once looked free, since a dead host sends no petition. But just after a manager's start every host is out of touch.

Shared logs do not queue here. Their guests go on until the steward begins, and the steward has a limit of its own.

## Load must not depose

A deadline already ran only from the demand, so the queue deposes nobody. But the time that a commit waited at the manager counted against its holder: with the checks of votes held for 25 s, a pending snapshot got a correct holder deposed.
Now a commit that the manager answers as late restarts the holder's deadlines. A liar could make its own commits late with a queue of petitions that each get a record, so this holds only if the volume got no record meanwhile.
Excusing all holders whenever the manager has a backlog was rejected, since regular backlogs would then protect a deaf holder for ever.

**What remains:** a holder whose own disks or network are too slow to get its commit to the manager is still deposed after 10 s for a snapshot, and after 30 s if others wait for its space. So is one whose watches do not get through. The manager cannot tell those from liars.

## What it gains

Debug builds on one machine of 32 cores, whose load average was 60 to 100 from other work. 36 servers in 12 racks, 150 hosts, 1,200 volumes, 4+2, stores in memory, 300 calls a second of `stonework-lab fleet run`. Each figure is one run, so only large differences count.
The new build also has [quiet hosts](3121-a-stuck-volume-waits-for-the-watch.md) and [cheaper reports](3122-a-report-looks-only-at-changed-volumes.md). The first row gives both builds the same placement.

| writes, in ms: p99; longest | df0ac033 | with the window |
|---|--:|--:|
| a dead rack, volumes made with `--near` | 79; 565 | 18; 131 |
| a dead rack | 434; 963 | 32; 179 |
| a dead rack, 200 hosts | 963; 1,851 | 49; 257 |
| a rolling restart, 3 s a rack | 1,270; 2,114 | 98; 336 |

With 200 hosts, 748 logs were replaced and the window reached 90. **The price:** the commits were spread over five seconds and not three, and logs lack their spare member for that much longer. The number of commits is about the same.

Counted with no clock, 48 logs of two hosts have at most 18 demands outstanding, where all 48 were. In a model with a manager that signs a record in each millisecond, 8,000 logs take under 10 s where 8 s is the limit, and no petition waits 300 ms.

## Not paced

A move of a group still has all its volumes commit at once. Those commits keep their logs, so no guest waits for them, but they lengthen the queue and so shrink this window.
