# 0250. H9: refused writes use up a full store, and their blocks cannot be read

This is the servers' side of H9.

**How it showed.** `lab/promises/strict.py --only full_scattered`: f+1 servers are full, a guest writes new blocks all over a large volume,
and its gateway restarts again and again. In the end reads of never-written blocks hung, and the guest's trims of them got ENOSPC.

**The cause.** A client learned that a server is full only from a refusal, and forgot it after a minute. So after every start, and after every
quiet minute, a window of writes was left pending at the members that have room. Each is collected by a trim, whose record stays at the full
members for good, until they refuse those too.

**The fix.** Every response says whether its server is full, and the client goes by the last one. The minute is gone. A client that has heard
from the members sends a new block to the full ones alone, and there is nothing to collect.

**What is left.** A write that is sent before the client has heard still needs its trim. If the full members have no room even for that, the
block cannot be read until they have. A lying tenant can bring that about, with trims of unwritten blocks. The record cannot be spared or freed
later: the refused version may have m+f tags if one of the refusers lies, and only a higher version at m+f members keeps it from being committed.

**Cures that were considered, and not built.** They would also end the waits of H7, and that of H8's reads. None is shown to be impossible.

- *The closer reads the block, and changes nothing.* This is wrong. The refused version B is pending at m members. In one run nobody has its secret. In another a refuser has lied and given a tag, and the writer's
  Commit has reached only that liar. The closer sees the same in both, and in the second the liar can have a reader finish B later.
- *A full member gives its tag for a trim without storing it.* The m members that have room could then commit it. But a read needs m members that hold the very version, even of a trim. If one of the m lies, only m-1 do,
  and they have dropped the older version. The lists of the next close, and a sharer's floor, also count on a tag's giver holding the version. Each would need a new argument.
- *The members promise, once for the volume, never to serve an older generation's pending versions.* That needs no record for each block. But B may be committed at a member that the closer has not heard, so it takes
  a round in which the members freeze, and another in which they drop. That is a second kind of close, with moves and restarts to be argued afresh.

**The tests.** The script broke P35 and P36 before, and now holds both, with 112 checks of P36.
`a_holders_first_refused_write_leaves_nothing_to_collect` is new. `a_block_is_read_whose_write_was_in_flight_as_the_disks_ran_out` is expected to fail.

**The cost.** That of [0148](0148-a-full-server-and-a-dead-one.md).
