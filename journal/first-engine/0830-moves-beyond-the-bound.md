# 0830. W6: the simulator makes moves beyond the bound

**The gap.** Random runs with f+1 faults had no spare and no moves, and no move was ordered once a run had exceeded the bound. That hid [L20](0120-a-joiner-and-an-old-disk.md).

**The change.** All four restrictions are gone. Every check of answers and disks applies to those runs as to any other.

**One stall is excused,** which no earlier run could reach, since it takes a move in a run that has exceeded the bound on purpose. All of this must hold of a group at the moment of the stall:

- it has sources;
- more than f of its members and sources lie, are dead, or have lost data and not caught up;
- fewer than m of its correct members have caught up.

The other groups, and the volumes that do not lie on that one, must still work. The exception is a run in which such a volume also has a block that was destroyed beyond the bound. No holder can then overwrite that block, and only
the answers are judged.

We drew only such plans for a trial at 4+2. Without the excuse, 33 of 3,000 runs stalled. Those that we read were of two kinds. In one, the joining member and a member with a lost disk wait for each other beside the liar, since each has
only three peers to catch up from. In the other, the source has lost data and a member has restarted, which is L20's wait. With the excuse, 9,000 runs passed, and 111 of them used it.
