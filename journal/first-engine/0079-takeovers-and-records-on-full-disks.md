# Takeovers and records on full disks

## An heir that waited for the steward

**The problem.** A holder that dies amid overwrites leaves pending pieces, which the store parks. A full store refused all writes of a volume
whose parked pieces took too much of its reserve, and only an overwrite can retire those. So the next holder waited 30 s, asked for the steward, was
deposed by it, and failed its guest's calls ([0076](0076-refused-writes-that-cost-a-volume-its-overwrites.md)).

| option | |
|---|---|
| let a holder's calls outlive a close for which it has asked | removes the errors and not the 30 s, and gives exclusive writes the sharers' rules for resuming |
| excuse the rewrite of a block that has one pending version | a rewrite is a run, and members hold different parts of it. To ask that of every block refuses honest runs; to ask it of any lets a liar multiply its pieces |
| excuse a small window of pending bytes | members would admit different writes into it, and none might reach m+f |
| **charge parked pieces to their generation** | chosen. It is how the members' quotas already work, and the heir needs no rule of its own |

The first three were judged on paper. Each generation may have one long write parked whatever is free, so a holder that opens in a loop
needs a bound: once three earlier generations have pieces parked, all count. A fourth holder in a row, whose three predecessors each died
before they had closed, therefore still waits for the steward.

The store's one answer, "no room", had stood for two things, and the member had to work out afterwards which was meant. They are two questions now.
`has_room_for` is about new blocks, and ends in ENOSPC. `is_overdrawn` is about a writer, and makes it wait.

A wrong guess: I removed the steward's exemption from `has_room_for`, which the real store no longer needs. The simulator's full disk refuses overwrites
too, and a story showed that the steward must not depend on the store for that.

## A full server that kept growing

**The problem.** A group writes past one full member, which still took the record of each write: a ninth of the data, without end. 0076 left
that alone, since a member that may not follow its peers seemed a new state of the protocol.

It is an old state. Any message may be lost, and a comparison may take any time. So a member without room refuses the Commit, and its mend leaves the
block open, exactly as if too few listings had come. It never says that it is whole, and after a restart it reports nothing on those blocks. A member that
gave a tag for the version always commits it, since its room was set aside with the piece. So every write still has m correct members that commit it.

| option | |
|---|---|
| stop the group's writes | one liar could then stop them |
| drop the seat's data | a lost disk, brought about on purpose |
| **stay behind** | chosen. The limit is the one that trims of unwritten blocks already had, and the same method serves both |

Two things had to follow. The store counted a bare record only when it was written back, so one comparison could have passed the limit many times
over; it now sets the space aside at once. And the manager excused a full member from being whole only once it had caught up, which this one never
does after a restart. Two of them in a group would have blocked each other's moves. It now excuses both, while m other members have caught up.

**The price.** Such a member keeps retrying its open mends, at the pace of the throttle, and those delay its other mends in that group.
