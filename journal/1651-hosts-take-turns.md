# 1651: Hosts take turns

## At a server

Each key had a share of the loop's time, but could put 64 MiB into the queues of the disk and the workers, and all waiting requests were in one line.

| option | verdict |
|---|---|
| Ask loud volumes to send less, as 0.1 did | A message, a detector and a setting, and a liar ignores it. |
| One window for all keys | A Put that waits for room can hold it, so one liar would stop everybody. |
| **A key may take only as much of a window as it leaves free** | Chosen. It is the shared log's rule, and needs no count of tenants. |

A lone key has 8 MiB of each of three windows. Waiting keys take turns, and so do the volumes of each. `limits.max_queue_delay_microseconds` has no meaning left.

**We could not show a gain in latency.** A guest made 4 KiB requests beside `lie-client flood-segments`, on six servers with one disk, at a load average of up to 126:

| `ease_loud_volumes` | read p99, ms | write p99, ms | the flood's reads in 5 s |
|---|--:|--:|--:|
| false | 9.5, 6.7 | 19.5, 15.5 | 43,139, 45,820 |
| true | 10.4, 9.1 | 15.7, 26.9 | 40,157, 46,636 |

The runs without a flood differed by more than that. The rule stays for its bound, which should matter on a slower disk. It needs measuring on a quiet machine.

## At the manager

| option | verdict |
|---|---|
| A rate limit for each host or volume | A gateway that restarts opens 2,048 volumes, and a holder on a small full disk commits all the time. Any limit that spares those stops no liar. |
| **A share of each turn** | Chosen. A host has 16 petitions or certificates judged in a turn, and the next turn follows at once. |

The steward took the volumes with the lowest ids first, so 32 volumes that were closed in a loop could have kept it for ever. It now goes round.

Any sharer may have the log closed. Charging the asker would slow a correct writer that fills small logs, so each log instead stays open for 50 ms. That caps a shared volume at twenty logs a second.
Beside `lie-client retire-loop`, a correct sharer made 55 writes in 2 s before the rule and 84 with it, in one run each. So on one machine it was never starved, and the rule is for longer round trips.
