# Freeing litter, and allocating large blocks whole

These are the findings that [the second review of full disks](1681-a-second-review-of-full-disks.md) left open.

## Litter

A lying holder fills its quota with segments that no notice names. Only the close's commit freed those, and that commit needs their room.

| option | verdict |
|---|---|
| Members keep the last of a quota for the closer | It would cure every liar's excess, but each volume would keep room for a whole log and its index. Reserves are too large on small disks already. Not built. |
| A close in two commits | One mark settles both entries and segments, so the record would need a second one. Not built. |
| Skip a liar's entries that do not fit | One mistake in the holder's count of its reserves would then lose a correct holder's writes. Not built. |
| The closer has the members free what its notices do not name | Unsafe. A notice on three members is passed over by one closer and counts for the next, which commits a segment that is gone. The mutant `frees_before_dropping` shows it. |
| **The same, for the steward only, after q members have dropped the entries that it has not applied** | Chosen. It takes two requests, which are sent only after a Put has been refused. |

The kept reserve had a second cause, which needs no litter. The manager lends the reserve for any wish of the steward's while it closes a holder's log, and a close for sharers wished for the next log's room.
That close now asks for nothing, and the first close of the shared log does.

**What stays open.** A liar can fill its quota with segments that notices do name. That is valid data, and a close that needs more than the closers' reserve then waits for room. Only the first or the third option cures that.

## Large blocks

A sharer allocated 4 KiB at a time, and a holder writes whole units.

| option | verdict |
|---|---|
| The holder leaves the holes of such a unit alone | Its atomicity rests on whole units in the backlog, the edges, the reader and the repeats. Not built. |
| The close fills units if it has room | It would not on full disks, where it matters. Not built. |
| **The close always fills them, and an entry is charged by the unit** | Chosen. A trim with two partial units no longer fits the least log, and is cut in two there. |

The price is paid by sharers that write less than the block size, whose logs fill sooner. These are random writes of 4 KiB at a depth of 16, to a new shared volume of 256 MiB with blocks of 64 KiB.
The runs took 8 s each, in turns, on a busy machine with the disks in memory, so they are rough.

| | writes a second | 99th percentile, ms |
|---|---|---|
| before | 1,975; 1,818; 1,874 | 16; 18; 17 |
| after | 1,405; 1,345; 1,529 | 110; 123; 105 |

A flag in the log's record could charge by the block wherever the quota has room for sixteen times the log. It was not built.

## Reads in a full shared log

This stays open. An entry can count with 2f correct members, so the entries that readers may have to write back are 2.5 times what one member gives to writers, and more with junk hashes.
Writers would have to make do with two fifths of a log in place of three quarters, which nearly doubles the closes of a busy shared volume. The stall needs an absent manager as well.

## The search

| seeds | result |
|---|---|
| 50 of full clusters with hosts that litter | nothing |
| 14 without | nothing |
| 15 with blocks of 64 KiB and changes of 4 KiB, by an edit that was not kept | nothing |
| 4,000 of the simulator's sole mode, and 22,000 of its shared mode | nothing |
| 6,000 of its shared mode with blocks of 8 and 64 KiB, by an edit that was not kept | nothing |
