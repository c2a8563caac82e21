# Deadlines slow down under load

## The problem

[3120](3120-logs-are-retired-a-few-at-a-time.md) left two ways in which load deposed a correct holder: its servers were too slow for a commit within 10 s, or its watch did not get through to an overloaded manager.
In [a saturated fleet](3161-where-a-fleets-time-goes.md) the manager deposed a holder every second, and each close added to the load. The holder's own word is worthless, since a liar would put a snapshot off for ever.

## The options

| option | verdict |
|---|---|
| Count rising `stored_parts` as progress | A liar can trickle writes. |
| The steward probes the quorums at the deadline | It misses a stall that has just ended. Probing all the while adds a durable round for each late holder, just when thousands are late. |
| Restart the deadlines while there is load | Regular load would shelter a deaf holder for ever. |
| **Servers report their delay, and the holder's clock runs more slowly by it** | Built. It costs four bytes in a report, and no request. |

A server times the requests that commits and closes consist of. It reports the quickest since its last report, or how long none has ended. The mean was rejected, since one host could raise it with requests that only it waits for.
The manager takes the delay within which all but f members answer, of the log and of each group. So f liars change nothing.

The manager's own delay is the time for which its turns have all been long, or its line of petitions has not been empty. One key gets 10 ms of a turn and 64 links, so no host can bring either about alone.
Only this delay excuses a holder that is out of touch: a dead host's log is closed as soon beside slow disks as ever.

A clock runs at full speed up to a delay of 250 ms, and at most 64 times as slowly. A commit of one write turned out to be three rounds at the disks, where we had guessed ten to twenty.

## What it gains

In the simulated cluster, a snapshot no longer deposes the holder when two or all six disks take 6 s for a sync, or all take 20 s. Nor does it when the manager's turns take 200 ms and the holder's watch is 14 s late.
The mutants are `slow_servers_depose_holders`, `backlog_deposes_holders` and `believes_one_slow_server`.

## What remains

- A holder whose own machine or network is saturated, beside quick servers and a quick manager, is still deposed. Nobody else can see that. It loses only time.
- The delay is the disk's. A request's wait in a server's socket is not in it.
- The bound of 64 means that a deadline is slowed and never stopped. Without it a liar that floods its servers could never be deposed.
