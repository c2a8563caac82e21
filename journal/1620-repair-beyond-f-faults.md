# Repair beyond f faults

## 2f servers gone for good

Lowering the log's quorum was the plan, and was not enough. A close ends in a commit, which needs n − f members of each group. A replacement ended only with a commit, and a group replaced one member at a time.

| option | verdict |
|---|---|
| Dismiss a dead former member without a commit | Its receipts stop counting, so a closer skips acknowledged notices. The mutant `abandoned_receipts_void` shows that. |
| Any number of former members | Every reader and rebuilder needs more sources, for servers that are dead. |
| Keep only the seats of those that an admin gave up, for their receipts | Chosen. It requires m whole members, since such a server discards its parts if it returns. |

Real processes then found a second cycle. Moves that had nothing left to copy counted against `moves_per_server`, and their commit waited for the moves in the other groups.

A server cannot be the former member at one position and a member at another, so a stranded move needs a spare server. A move that only evens out load waits until every member has reported since its target came up,
which makes that rarer.

## Blank disks

Four of six servers came back with blank disks, and the status said to put the former ones back. Meanwhile the holder had committed, and its index lay on the blank disks, so that advice destroyed the volume.

Not demanding a commit does not help, since a holder commits by itself within seconds. Nor does refusing it at the manager, since the index's certificate stays valid. So a disk that was never admitted signs nothing,
and the manager withholds that admission for ten minutes where the group cannot rebuild it.

## Naming a server that withholds

The first rule charged any member that refused a part for which it had signed, and the audit found correct servers charged. After a commit the part may be freed, or the server moved to another seat. So a receipt
counts only until then. Later refusals have the weakest evidence, and none while the server says that it is rebuilding.

## The time to `ok`

A server that restarted within a minute of its last start doubled the pause before its logs were retired, up to 16 s, and other servers' restarts inherited that pause. Now an admin's check waives it, ten steady seconds
forgive one return, and only the servers that caused a retirement delay it. After eight restarts of one server, another's took 15.8 s to `ok` before the last of these changes, and 0.2 s with it.

## Not done

A start still reads its whole journal. A shorter lap would save a quarter of the worst case, and copy more. Only a summary of each chunk would remove it.
