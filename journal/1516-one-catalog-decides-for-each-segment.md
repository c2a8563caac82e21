# One catalog decides for each segment

## The problem

A member frees a part when neither the last commit nor any pin has it live. A full volume cannot write until that has happened, so it must follow each record at once. But a share may have millions of segments and many pins.

## The options

| option | why not |
|---|---|
| Walk all the catalogs after each record, as the model does. | A scan takes 1.9 µs for a segment (8,000 segments, on a disk in memory), which is 8 s for the largest share, for each view. |
| Free what the commit's change drops. | A member that missed the vote has no change, and a deleted pin has none at all. |
| Diff the roots, and look each difference up in every view. | Sound, but each look costs a descent for each pin. |
| Diff the roots, and look only into the oldest view whose mark is at or above the segment's. | Chosen. |

A segment can be added only by the first commit whose mark reaches its own, and afterwards its parts only die. So that view has live whatever any view has.

This rests on the rule that an addition is no higher than its commit's mark. The model could find no use for that rule, and listed it among those to delete. It is needed now.

A seeded test compares each member's disk with the plain union of the views, over random commits, pins, missed records, restarts and rot.

## A Put that is still arriving

A commit needs five of six members, so it often overtakes the sixth one's Put. Rebuilding that column would move four times its bytes for nothing, and a Put that ends after the record was applied would leave a dead piece behind.

The first thought was to wait some time before a rebuild. But no time is both short and long enough. A Put now claims its segment, reconciliation passes a claimed segment by, and the end of the claim brings it up again. A rebuild writes under the same claim.
A Put that has not reached the server by then is refused, and its column is rebuilt.

The scan of everything recurs every 30 to 60 minutes. Nothing is known to depend on it.

## The paths of requests

These are single runs on a busy machine, for one member on a disk in memory, with eight requests in each turn.

| request | time | tasks |
|---|--:|---|
| Append of a 1 KB fragment | 3.3 µs | one for all of a turn, which share a sync |
| Confirm | 0.1 µs | none |
| Get of one leaf | 0.6 µs | one |
