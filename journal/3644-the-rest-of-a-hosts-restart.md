# The rest of a fleet's restart

## The problem

With [two records for each volume](3640-a-claim-opens-the-volume.md), 3,200 volumes still took 7.7 s to answer after a cut of their hosts. The threads' CPU in each half second showed three phases.

| phase | what was busy |
|---|---|
| 1.3 s | The manager and the servers start. |
| 2.5 s | The hosts' four threads, a third of whose time went into handshakes. |
| 4 s | The manager's loop, at 90 to 98%. In the last second hardly anything else ran. |

No function had a tenth of the loop. The last second was the eight shared volumes. Each of their 50 sharers claims its attachment, which took a record of its own, and then has the log closed. Every close wakes all 50 watches twice.

## What was changed

| change | what it saves |
|---|---|
| All claims that wait in a volume's queue are noted before its next record. | Up to 49 of a shared volume's 50 records. A test counts one record for two claims. |
| The manager keeps the digest of each node's last list until it has news for the node. | A watch made the list twice, once only to compare the digest. The library also asked for a new list after each opening, and now uses the one that has just come. Lists were 13% of the loop, and are 7% of a smaller one. |
| A server's first 128 KiB of bulk requests in a second take the urgent link. | Most hosts send a server only a small pack and a vote, for which they dialled a second link. New connections for each volume fell from 5.8 to 4.7. |
| A holder's successor on the same host gets no new room as it opens. | It inherits the room. Looking through the servers' books was 11% of the loop at 4+2, and 18% at 16+4. |

Two more were thought through and not built.

- **The answer to a petition carries the hash of its news,** so that the watch causes no second fetch. The two answers race, and an answer whose task has gone is dropped, so news could be lost.
- **A cache of each volume's news.** It depends on a dozen tables, and a missed invalidation would leave a stuck volume waiting.

## What they gain together

The method is that of 3640. They were not timed apart. In the first pair of runs the machine's host withheld CPU time: 64 and 14 s, against at most 2 s in the others.

| three runs | before | with these |
|---|--:|--:|
| every volume has answered a read within, s | 10.9; 7.7; 7.8 | 7.1; 6.5; 6.1 |
| the manager's loop, ms for each volume | 2.39; 1.82; 1.93 | 1.43; 1.42; 1.37 |

The target of 7 s is met in the two undisturbed runs. The hosts' threads are now the limit, and 100 hosts share each of those.

In one further run the manager was dead for 15 s and then started again. The longest call meanwhile took 8 ms.
