# A read's own Get counts for its fence check

## The problem

A small read sent one Get and three Confirms, and the Confirms were [37% of its CPU](3441-what-a-write-and-a-small-read-cost.md) at a low rate. Without clocks the check cannot be left out or made ahead:
only a request that is first sent after the read arrived can show that no successor has written.

## The rule

Any such request will do, if the member makes a Confirm's checks when it arrives. An Append's acknowledgement already implies them. The answer to a Get now names the log that the member would confirm to that caller, by the same function.

The holder notes each member's latest yes with its request's id. Ids rise, and a request keeps its id when it is sent again. So a check takes the highest id that has left, and ends when 2f+1 members have said yes to higher ones.
That one comparison is all that safety rests on. Whom to ask is a separate choice, which can only cost time.

| other ways | why not |
|---|---|
| A check attaches itself to the Gets of its turn. | A hedge's later Gets would not count, so a read that had gone round a slow server would still wait for its check. Resent requests would need a flag. |
| A Get carries a Confirm as an option. | The answer can as well always say it, for nine bytes. |
| A check counts on the turn's Appends, and asks nobody. | Not built. The read would wait for a sync. Its Confirms share the Appends' packets anyway. |

The model of the protocol, with seats that change, was given the rule. It had no violation in 300,000 runs at f = 1, and 20,000 at f = 2. It caught a yes to an earlier request within 135 runs, a Get that ignores the fence within 19,115, and a leaver's yes as rarely as before.
It did not catch a yes about another log, since its clients are processes and not keys. A story does: a second process with the same key has the members serve the first one's Gets.

## In turns

The method is that of [3443](3443-a-deep-queues-writes-are-stored-once.md). In this first form, **every** check counted on the Gets of its turn.

| | before | counting on all Gets |
|---|--:|--:|
| 4 KiB reads at 5,000 a second on 16 volumes: Confirms for each | 2.9 | 1.9 |
| … CPU for each, µs | 429; 457; 474 | **410; 423; 415** |
| … median; p99.9, µs | 597 to 674; 1,640 to 1,911 | 626 to 649; 1,621 to 1,670 |
| one read at a time: median, µs | 309; 319; 388 | 336; 363; 343 |
| … CPU, with the worker's spinning | 538; 551; 666 | 546; 591; 559 |
| the main load at 5,000: Confirms for each request | 0.44 | 0.21 |
| … CPU | 496; 495; 490 | 485; 483; 506 |
| a provider's load: Confirms for each request | 0.55 | 0.18 |
| … CPU | 672; 651; 683 | 690; 665; 698 |
| … the reads' median, µs | 1,709; 1,649; 1,744 | **1,885; 1,767; 1,920** |
| one lived-in volume at depth 64, thousands of reads a second | 40; 42; 36 | **37; 39; 33** |

Sparse reads take 9% less CPU. **But wherever several reads shared a check, they lost 8%,** probably since each then waited for the disks of three servers and not of one. And their Confirms had cost little, since those shared packets.

So a check now counts on Gets only if it covers one read, which waits for those Gets anyway. A check of several sends its three Confirms as before, by choice to members that get a packet in that turn. This second form was not timed.
On four volumes it sends 0.37 Confirms for each request of the main load, and 0.52 for a provider's, where there were 0.45 and 0.56. A lone read sends 2.1.
A lone read's median lies within the earlier range, but was higher in two turns of three. Fewer servers are kept awake by Confirms, which may be the reason.

## The roofline

2f+1 members must hear of a lone read, so it wakes three servers at least. It woke three and a half on average, since half of the Gets went to a member that was asked anyway. So a seventh of the wake-ups was all that could be had, and not the third that the messages suggest.

## Wrong guess

That half the Confirms would show in the CPU of the main load. Wake-ups cost, and messages that share one hardly do.
