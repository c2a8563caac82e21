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

**The tests.** The script broke P35 and P36 before, and now holds both, with 112 checks of P36.
`a_holders_first_refused_write_leaves_nothing_to_collect` is new. `a_block_is_read_whose_write_was_in_flight_as_the_disks_ran_out` is expected to fail.

**The cost.** That of [0148](0148-a-full-server-and-a-dead-one.md).
