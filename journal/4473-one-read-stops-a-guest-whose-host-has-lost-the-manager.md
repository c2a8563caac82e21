# 4473: One read stops a guest whose host has lost the manager

**This bug is open.** No fix was tried.

**Found by** an independent test that recorded clients' requests, by a model. A gateway reached all servers but not the manager, and a reader elsewhere read one block. Ten seconds later the guest's writes and reads hung, until the cut healed. A server's restart did the same, with no reader.

**The cause** (the manager logs the deposition, and the rest was only read). A holder that is out of touch gets only the short patience as soon as it owes a commit, and both a reader's barrier and the exposure after a restart count. A deposed holder needs the manager to open again.

**The proposed fix.** Depose only if somebody waits: an exposure gets the full grace, and so does a holder whose members still hear it. A liar could then hold readers up for that long.

**The test.** `one_read_of_a_reader_stops_a_guest_that_has_lost_the_manager.py`, in `lab/reproducers/finds/open/`.
