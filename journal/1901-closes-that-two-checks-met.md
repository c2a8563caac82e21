# 1901: The closes that two checks met

Journal 1880 left two failures unexplained.

## A shared volume without etcd's majority

The periodic close was a wrong guess. The audit's load fills the 2 MiB log of its shared volume, which was closed 16 times in 60 s. So a story that kills etcd at any moment sometimes meets a close.

The story now kills etcd's majority as soon as the gateway shows a fenced log. The volume then answered nothing, and its read ended 6 s after the members were started again. P43 allows that wait.

| option | verdict |
|---|---|
| No periodic close | It would change nothing here, since a full log must be closed. |
| Reads go on in a fenced log | That is safe only where q members agree. An entry that three of six have may count for the closer or not, and a reader can no longer store it at the others. So the blocks that were being written would still wait, and all writes. |
| Call the close off | Only a manager can know that it has not ended. |
| Replace the check | Chosen. A wait is excused only while the gateway shows a fenced log, and the same read must end within 60 s of etcd's return. The step is then repeated, until every volume has been read without a majority, as before. |

## `round_trips`

There was no fourth close. A close takes two generations, the steward's and the next log's, which were 0.16 s apart at a load of 100. The story counted each generation that it saw as a close.
It now halves their difference, which also counts the closes between two looks.

A close writes a new index, so the reads that follow find it cold. In a loop of reads across a close, the one that met it took 3 rounds, a later one 2, and all others 1. P14 allows a cold index its round, but the story took the index for warm.
Such reads now have the story's limit for a cold index, and are then repeated under the old limit.

The periodic close could wait while the volume is in use. That was not built: nothing repairs a log, so the close is what bounds the time for which a write that a member has missed, or falsely acknowledged, has less redundancy. A holder commits within 60 s for the same reason.
