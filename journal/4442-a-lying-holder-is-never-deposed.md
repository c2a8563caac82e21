# 4442: A lying holder is never deposed

**This bug is open.** No fix was tried.

**Found by** an independent test with lying nodes, by a model. Beside a lying host with two volumes, `snap create` was still pending after 75 s, with the health `ok`. When the liar reserved all the room, another host's guest waited 141 s and got ENOSPC, with 48 KiB of 2.9 GiB used.

**The cause** (shown by a control that sends the same load with the two volumes swapped). `note_lateness` restarts all of a holder's deadlines if its commit has timed out with no record in between. A host has one share of each of the manager's turns, and its volumes are served in the order of their ids. So void commits of the older volume use the share up, one of the newer volume times out, and the liar is excused.

**The proposed fix.** Excuse no commit that was passed over for its own host's share, or that could not be valid, and serve a host's volumes in turn.

**The test.** `a_lying_holder_is_never_deposed.py`, in `lab/reproducers/finds/open/`. It needs cores that are not busy.
