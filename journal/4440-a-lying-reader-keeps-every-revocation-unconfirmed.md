# 4440: A lying reader keeps every revocation unconfirmed

**This bug is open.** No fix was tried.

**Found by** an independent test with lying nodes, by a model. A reader of one shared volume always had a claim waiting. With the health `ok`, `revoke` of a host that had no attachment at all failed after its wait, and so did `volume detach` of a correct sharer. The changes themselves were made, and both hints blamed servers.

**The cause** (only read, and not proved). `fence_holds` wants the volume's `ended_attachments` to be empty, and a waiting claim refills that list in the turn that empties it. A revocation asks that of all shared volumes.

**The proposed fix.** Confirm a change by the revision that has it, and keep processes' ids out of that list.

**The test.** `a_lying_reader_keeps_revocations_and_detaches_unconfirmed.py`, in `lab/reproducers/finds/open/`.
