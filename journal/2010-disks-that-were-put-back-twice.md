# Disks that were put back twice stayed silent

**Found by** an independent test of the salvage and of returning disks, by a model, on real processes.

**How it showed.** Two disks were put back. Within five seconds the power failed again, the servers started without them, and they were put back once more. All disks were intact, and the volume stayed closed.

**Cause.** A returning disk moves to a new range of positions at its admission. Its earlier tenures learned that from the next heartbeat, which the manager saves only now and then.

**Fix.** Each tenure stores the position that its disk was offered, before the admission is sent. Until a heartbeat settles it, the disk is known by either position, since the admission may never have reached it.

**Test.** `a_disk_that_was_put_back_is_known_though_the_manager_has_saved_no_heartbeat_since`.

**Cost.** Eight bytes for each tenure, in the manager's row of a server.
