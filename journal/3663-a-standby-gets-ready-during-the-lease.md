# A standby gets ready during the lease

## The problem

After a failover at the full counts, writes waited for up to 19 s ([1911](1911-the-full-counts-and-the-full-rate.md)). The standby did nothing useful for the 5 s of the lease. It then read the state, made 10,000 handshakes, and sent each server all its logs' records.
Meanwhile it turned every caller away once or twice a second, each time after a whole handshake.

## The options

| option | verdict |
|---|---|
| Follow etcd with a watch, all the time | Not built. It needs a stream through the JSON gateway, a way back after each compaction, and costs etcd every commit once more for each standby. |
| Poll for the rows that have changed | Not built. etcd reads all rows to answer that. |
| **Read the rows once the leader is late** | Built. No head is written twice, so the rows are the state if the head that the takeover replaces was read with them. It costs nothing while the leader lives, and has no copy to go stale. |
| Handshakes on threads of their own | Not built. They would still be made again and again. |
| **Keep the callers from then on** | Built. Each makes one handshake, before the takeover, and its request waits in the socket. No client has changed. |

A leader is late 1.5 s after its last sign of life. A caller is kept only if the takeover is due within 4 s, since it gives a manager 5. If the leader comes back, or another standby wins, all are turned away at once.

## What it gives

`stonework-lab commits --etcd URL --rate 700 --seconds 9`, with 600 servers, 5,000 hosts and 40,000 volumes, as stand-ins. All of it ran on 12 quiet cores, with one member of etcd in memory, in a build without LTO. It is one run.

| step | ends, after the leader is killed |
|---|--:|
| the standby finds the leader late, and begins to read | 1.4 s |
| the lease is over, and the rows are there | 4.9 s |
| the state is decoded and indexed | 5.3 s |
| every server has reported | 6.8 s |
| every host watches | 7.4 s |
| the longest commit, which includes the check of its log | 8.7 s |

No commit was lost. With 5,000 volumes the last four were 4.9, 5.5, 6.0 and 7.7 s. The other logs are checked in the background, at 2,048 a second.

We have no figure of the earlier build under the same conditions, and none for each change by itself: the earlier lab gave up whenever an opening had to wait. Its last figure was 18 s, with 1,250 hosts on a busy machine.
With a load average of 200, where the manager got 0.4 cores, the reading took 5.6 s and the servers 13 s, and commits that were behind already waited for 55 s.

## Descriptors

On separate machines, real hosts have several links each. A leader with 20,000 descriptors had 19,973 in use, and then lost the lead with no fault. Its 15,000 links and 4,096 handshakes left none to spare, and we suspect, without its log, that it could not dial etcd.
It now accepts no connection beyond seven eighths of its descriptors.

## What remains

- In that fleet's first run, which was overloaded and short of descriptors, the standby led after 7 s and had heard all servers after 19 s.
- A leader that gets SIGTERM hands over before anybody has read ahead. That failover saves the lease, and pays for the reading and the handshakes.
- A machine that dies resets no connection. Its callers then notice after 5 to 6 s, and a watch after its wait besides. That was not timed.
