# 4123: A link delivers an awaited request, or says that it may not have

## The problem

Links were allowed to drop any request, and timers guessed which ones they had ([4122](4122-lost-requests-were-sent-again-at-a-trickle.md)). A quick guess sends copies into an overloaded network, and a slow one leaves guests waiting.
The guess that did the harm dates from before [reminders](3440-reminders-in-place-of-copies.md), when each repetition was a whole copy.

## The design

1. **One queue for each link** holds what the link cannot take yet, whether it is full, stalled or still without a format. Only what nobody awaits is ever dropped from it. What is awaited is in its task's budget, and shares its payload with the call.
2. **That queue is a map by id.** So the oldest request goes first, and each waits once. A liar that reads nothing and refuses everything cannot make it grow, and no reminder waits behind its own request.
3. **A link's end is noted, whatever its reason.** When its successor is up, the driver sends a reminder for each of that server's requests. The server says which are lost, and only those cross again.
4. **A reminder follows its request's link,** also if that went by the other lane because its own was away. It used to take the usual lane, where the server called the request lost.
5. **The timers remain for what a server swallows.** A silent server is reminded only of its latest request, and its answer releases all others together. No timer was added, and the guess's was deleted.
6. **The look for overdue calls keeps 2 µs of distance for each call.** It visits all of them, and could run every 5 ms.

## The options

None of these was built.

| option | why not |
|---|---|
| Only switch the guess off | The finder showed that it cures both scripts. But each drop still costs seconds, and reminders pile up behind a slow link. |
| Note the link of each request, and send the lost ones in full | It saves one round trip after an outage, and costs a map's entry for every request. A link that keeps failing would be given all the payloads each time. |
| Keep the queue across links | A dead server would have 32 MiB that nobody awaits kept for it. Its calls still have what is awaited. |
| No timers at all | A server that swallows one request and is correct afterwards would hold its round up for good. And a link is found silent only while something is sent on it. |
| Remind every overdue request | Simpler, but a dead rack would be sent a reminder for each of a fleet's requests every 4 s. |

## The cost

A request that finds room takes the same way as before. One that waits has its head encoded twice, since its size must be known before its format. No format changes, and servers of 0.3.0 answer reminders alike.

CPU in µs for each request, of eight guests on four cores, as the median and range of three runs in turn. Both are development builds, and "before" is 0.3.0 with two formats.

| | gateway before | after | servers before | after |
|---|--:|--:|--:|--:|
| read of 4 KiB | 25.7 (22.8–28.3) | 28.1 (26.2–28.9) | 30.5 (25.7–32.1) | 32.3 (29.1–32.5) |
| write of 4 KiB | 37.7 (34.7–40.6) | 37.3 (30.2–38.9) | 37.5 (34.9–40.8) | 36.7 (30.3–38.6) |
| write of 1 MiB | 2,448 (2,376–2,526) | 2,676 (2,611–3,236) | 3,379 (3,320–3,470) | 3,711 (3,483–3,919) |

The servers do the same work as before, and their figures moved as much as the gateway's. Others were using the machine, so a cost of under a tenth can be neither seen nor excluded.

## Outages

32 guests write 256 KiB four times a second. This is how long after the outage the last write ended, one run each.

| two servers hang for, s | 10 | 18 | 40 | 70 |
|---|--:|--:|--:|--:|
| s | 0.5 | 0.7 | 0.4 | 0.6 |

| the host is cut off for, s | 11 | 18 | 33 | 76 |
|---|--:|--:|--:|--:|
| s | 0.9 | 1.1 | 1.4 | 1.3 |

The kernel was one that lets us cap TCP's pause at a second, which Linux does from 6.15 on. After a cut, an older one may wait some seconds more before it sends anything.

## Overload

32 guests read and write in equal numbers. They first run at two small depths, and the better rate counts as 100%. Then they offer ten times that for 30 s, in queues of 128, or of 12 for large requests. A further guest makes 20 small requests a second throughout.
The slow network is a loopback of 200 Mbit/s, and the lossy one also drops 2% of its packets. There is one run of each, and every answer was right. "Before" is the release build of 0.3.0, and "after" a development build.

| network, request | rate under overload, before | after | queues empty after, s, before | after | the quiet guest's worst from 10 s after the fall, ms, before | after |
|---|--:|--:|--:|--:|--:|--:|
| unlimited, 4 KiB | 135% | 138% | 0.3 | 0.1 | 50 | 177 |
| slow, 4 KiB | 122% | 130% | 8.0 | 7.5 | 56 | 98 |
| slow, 256 KiB | 90% | 87% | 5.1 | 4.2 | 9 | 7 |
| lossy, 4 KiB | 150% | 160% | 6.6 | 5.0 | 51 | 40 |
| lossy, 256 KiB | 90% | 102% | 5.6 | 6.6 | 103 | 56 |

So without the guess there is no storm, and these loads did not make 0.3.0 collapse either. Deep queues of small requests make larger batches, so the overload's own rate is the best one there, and it did not fall during the 30 s.
The quiet guest's worst is 3 to 55 ms on an idle cluster. After small writes it stays above that for 26 s or more, in both builds, probably while the logs are packed. Its median was not measured.

## What remains

- During an overload of a slow network, a quiet guest of the same host waits for up to 20 s, as before. A link serves requests in their order, and not volumes in turn.
- A server drops a response if its link has 32 MiB unsent. Its limit of 16 MiB for a link comes first, unless that is raised. A reminder then finds the loss.
- No fleet was run, so it is not known whether this was the collapse of [3161](3161-where-a-fleets-time-goes.md).
