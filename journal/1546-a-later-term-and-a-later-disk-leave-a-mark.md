# A log refuses the terms before its own, and a new disk leaps past the lost one

## Two managers that relearn

A restored manager has a promise only from the log that it finds. The model stops a manager from relearning as soon as a later one exists, which no real one can know. In the simulator, a slow one followed its successor's records to a log that the successor had made since. Those members had promised nothing, so both managers signed the next revision.

| option | verdict |
|---|---|
| Ask each new log for a promise before the next record | One more round at q after every close and move. |
| Put the term into the record | A new field, and a proposal that is made again would have two terms. |
| Take the term from the log's seats | Chosen. A seat's start is already at least the beginning of its maker's term, so a member refuses a proposal below the lowest of them. No format changes. |

Only the chosen one was built. Terms follow the wall clock, so a manager that is restored with a clock behind its predecessor's start signs nothing for those logs until it is started again with a later one.

## A disk that comes back

A disk is sound if its position has reached the last heartbeat's. The successor of a lost disk went on from just above that heartbeat. But the lost disk had come further than its last heartbeat said. If it was put back while the successor had done less, it looked sound, and denied entries of logs that only the successor had served. That is a loss of any age which goes unnoticed, and beside one liar it lost an acknowledged write. The model has the same rule, and never copies a disk without a heartbeat.

| option | verdict |
|---|---|
| The disk reports the start of its last admission too | Exact, but a new field in the report and in the standing. |
| The successor goes on from 2^32 above the last heartbeat | Chosen. It is one line at the manager. |

## What admission still does not cover

A disk that goes back by less than the last saved heartbeat is one of the f, and so is any lost disk whose loss a restore has made the manager forget. With any number of noticed losses beside f liars, the simulator's seeds stall and have given no wrong answer.
