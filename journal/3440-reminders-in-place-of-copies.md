# Reminders in place of copies

## The problem

[A fleet that was offered twice what its network could carry](3161-where-a-fleets-time-goes.md) did less than before, and did not recover. Nobody had counted its messages by kind.

It shows on one machine, in a network namespace whose loopback carries 40 Mbit/s:

```sh
ip link set lo mtu 1500
stonework-lab fleet plan 127.0.1.{1,2,3} --workers 2 --servers 12 --domains 12 --clients 60 --volumes-each 2 --near 0 --sparse --cache-mib 8 --capacity-gib 4 > plan.toml
stonework-lab fleet up --plan plan.toml --dir D
tc qdisc replace dev lo root tbf rate 40mbit burst 16k limit 1m
stonework-lab fleet run --plan plan.toml --dir D --steps a=10@100,b=20@800,c=40@800,d=20@100,e=20@100,f=20@100
```

A write takes about 16 KB for its entry and 7 for its pack, and a read 6. So the network's 5 MB/s allow about 260 calls a second for good, and more until the first packs fall due.
A counter in the links, which was not kept, showed two causes.

1. **Copies of Puts were 38% of all the bytes of requests and responses,** and copies of Appends 4%. A request was sent again once its server had answered a later one. But each server has two links, and a guest's Append overtakes every pack.
   A host with few requests also has mostly *latest* ones, which were sent again in any case.
2. **Links were dialled anew while their frames were crossing.** A Put of 40 KB takes over 6 s on a link that has a thousandth of this network. The link then counted as silent, and what had crossed was thrown away.

## The options

| option | what became of it |
|---|---|
| Judge "overtaken" for each link, and not each server | Not built. It leaves the latest requests, and a quick answer still overtakes one that waits for the disk. |
| Never send a copy on a link that is up | Not built. A server that drops one request and is correct afterwards would hold its round up for good. |
| Pauses that follow the measured round trip | Not built. The median write took 2 s and the slowest 80, so no multiple fits. It would also slow the recovery from a real loss. |
| **A reminder of about 30 bytes, under the request's id** | Built. A link keeps its order both ways. So a server that has the request in progress drops the reminder, as it did the copy. Otherwise it says `Lost`, which arrives after any answer that it has given. Only then is the request sent again. |
| A timeout for silence that follows the other links' round trips | Not built. It would delay the redial when a proxy swallows all of a host's links. |
| **A link is not silent while its bytes move** | Built. The kernel is asked at most once a second, and only about a link that has not answered for that long. Moving means that a queue of ours has shrunk by a packet and is not yet empty, or that a packet has come in. |

The timers are unchanged, and the links make the exchange. So the tasks, and the simulator's schedules, are as they were. The price is one more round trip for a request that really is lost.

## What it gains

One run of each build, side by side in two namespaces. Every answer was right.

| | before | with both changes |
|---|--:|--:|
| calls that ended a second, in the first 20 s of 800 | 398 | 355 |
| … in the next 40 s | **110** | **251** |
| the writes' p99 then, s | 59 | 27 |
| back at 100 a second: the writes' median in each 20 s, ms | 4,784; 6,816; 696 | 2,376; **1.4**; 1.4 |
| MB of copies, and of all requests and responses | 266 of 619 | about 1 of 406 |
| links that were closed for their silence; that the kernel gave up | 807; 31 | 1; 0 |
| connections made after the opening | 1,917 | 939 |

The first row is higher before because its packs did not get through. About 720 of the connections are the first ones for packs. The two changes were not run apart, but each has its own row: the copies, and the links.

A later run, with [the crew](3401-a-crew-of-threads-runs-a-workers-errands.md) and logs that keep their seats, did 342 calls a second in those 40 s. Its writes' medians afterwards were 762, 90 and 1.8 ms.

## What remains

The servers' heartbeats share the network. They were late by over 4 s about three times for each server, and its logs were then retired, which adds commits and proposals of about 6% of the bytes.

## Wrong guesses

- **That the pause between dials mattered.** It stops growing at 0.5 s, but a dial on a full network takes up to 15 s to fail, and a refused one costs two packets. It is unchanged, so a server that comes back is found as soon as before.
- **That stuck volumes still asked for records.** Since [3121](3121-a-stuck-volume-waits-for-the-watch.md) those are under 1% of the bytes.

## Tests

`a_request_that_only_waits_crosses_the_network_once` and its two neighbours in `crates/links/tests`, which move the driver's clock and wait for no timer, and `silence::` in `crates/net`.
