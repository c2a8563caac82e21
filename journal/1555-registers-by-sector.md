# A shared log keeps a register for each sector

## The problem

Several hosts write one volume at once, down to single sectors, beside f lying servers and any number of lying clients. Old versions must go with no manager running, and the record must not grow with the number of clients. The model has two blocks, and no sectors, grants or shares.

Only the chosen options were built. The verdicts on the others are by reasoning, unless a seed is named.

## The options

| who may use the log | verdict |
|---|---|
| The record lists them, as in the model | 5,000 keys are 160 KB in every record and proposal. |
| Grants of one epoch, which every detach raises | Each detached reader would send all clients to the manager, and stop them if it then went down. |
| Grants of one epoch, and a list of at most 64 ended attachments | Chosen. The 65th raises the epoch and closes the log. With 5,000 writers the record is under 1 KiB. |

| a writer's share | verdict |
|---|---|
| The quota divided by the writers | 13 KB each for 5,000 writers in the largest log, which is less than one entry of 64 KiB. It also needs a count in the record. |
| A client may take only as much as it leaves free | Chosen. One hoarder gets half at most. New writes stop at three quarters, so that readers can write back. |

| how members learn that a quorum has an entry | verdict |
|---|---|
| Signed acknowledgements | Each member would check four more signatures for each write. |
| A keyed hash for each pair of members | Chosen. A liar can give junk to some, so the writer passes on a quorum's tags after 5 ms, and all of them again if more come. |

| what a floor drops | verdict |
|---|---|
| A pass over all entries for each floor | A hot sector at 20,000 writes a second makes that quadratic. |
| Each entry is filed under its first sector without a higher floor | Chosen. A floor looks only at what it may drop. |

The second of grace delays the floor and not the drop, so it is the model's late tag and needs no rule of its own. A member that lacks room ends the grace at once.

A member denies an entry to a reader unless *all* the entry's sectors have higher floors, since only then may it have dropped it. The model's reader names one block. That does not carry over: a liar can name a true entry for a sector that it does not have, and a denial for that sector would pass the entry over for the others. So a name includes its sectors.

Members check the writer's signature even when the writer itself sends the entry. An entry that counts but that no reader can write back would stop every read of its sectors.

## What failed

- A reader's descent was recursive. A lying sharer and a lying server can make it as long as the log has entries, so it is a loop.
- Entries were cut to fit small logs, and reads at each megabyte from their start. Both could split a block of 16 or 64 KiB.
- Of 32 mutants that were tried on 1,500 seeds, 14 survived, among them the small quorums of the write-back and of the tags. Each mutant has a story instead.
