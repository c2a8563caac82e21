# 0102. L2: a write that got ENOSPC replaced a later, acknowledged zeroing

**How it showed.** Two servers of six are full, and a write gets ENOSPC. The guest then zeroes a part of that block, which is acknowledged, and reads
zeros. The gateway restarts while one server is slow. The zeroed bytes then hold the data of the refused write.

**The cause.** The refused write stayed pending at four servers. The zeroing found zeros, and so wrote nothing. The next closer could not tell
the refused write from an acknowledged quick write, and recovered it.

**The fix.** Quick writes are [gone](0101-a-quick-write-was-destroyed.md). A refused write never reveals its secret, so nobody can commit it.

**The tests.** `lab/reproducers/refused_write_beats_zeroing.py trim` plays this on real processes. It fails at `70b0f0b`, and passes now.
`a_write_that_full_disks_refused_never_appears` is the story.

**The cost** is that of 0101.
