# 4439: A lying reader keeps dead servers from being replaced

**This bug is open.** No fix was tried.

**Found by** an independent test with lying nodes, by a model. A host with a read-only attachment of an idle volume always had a claim waiting. A drain that takes 1 s had not ended after 60 s. When four of ten servers died in turn, other volumes' guests hung, and `status` named no suspect.

**The cause** (only read, and not proved). An idle volume names a group's new epoch only through `idle_change`, which comes after the hosts' petitions. The reader's claims get every record, so the group's former member is never dismissed, and a group replaces one member at a time.

**The proposed fix.** Put the manager's own change of a volume before the petitions, since a limit on the rate of claims alone would only slow the liar.

**The test.** `a_lying_reader_keeps_dead_servers_from_being_replaced.py`, in `lab/reproducers/finds/open/`. When somebody else played it, it showed only on quiet cores.
