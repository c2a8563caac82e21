# 0510. N510: a report that arrived late ended a move

**How it showed,** in the manager's test world. All members had said "in sync", and were asked again. One then said that it was rebuilding. Before the next plan, 20 ms later, an older
report of that member's arrived on a link that it had given up. The manager dropped the sources. A handover may have counted on the piece that this member lacked. The loss of a block was not played.

**Cause.** The manager knows a report to be fresh if it follows a response on the same link. A report on another link replaced the server's statuses, but kept the time of the report before it.

**Fix** (`liveness.rs`). A report on another link is of unknown age. That also holds for `can-stop`, and for the roll call before a collection.

**Test.** `a_report_that_arrives_late_does_not_end_a_move` fails without the fix.

**Cost.** After a server has reconnected, those three wait for its second report.

**The other ways in which a source goes** were read for the same fault.

- The first round of "in sync" need only show that each handover was once made in this epoch, which stays true.
- A source that takes a position after a sync check waits for that check's number. An old report cannot have it, since the numbers leap when a manager starts.
- A successor that has superseded its source takes that back only if it loses data. It is then one of the f faults until its peers confirm its start, which during a move they do only after their handovers.
- A member that is `Unconfirmed` counts as in sync. If it has lost a piece, it is one of the f faults for which a handover's m+f allow.
- Sources that become dormant keep their pieces.
