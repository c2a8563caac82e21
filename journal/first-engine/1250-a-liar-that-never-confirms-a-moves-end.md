# 1250. N1250: a liar that never confirmed the end of a move kept its sources active

**Fixed.** It was a stall, and no answer was wrong.

**How it showed.** By reading, in an attack on the fix of [N1190](1190-an-overdue-source-beside-a-liar.md), and then in a test of the manager. A member says that it is in sync, and sends each report on a new link. An overdue source then stays active.
By reading, so did a dead one. If that member also sends a closer no list, no volume of the group can be opened, until the member has been replaced for stalling.

**Cause.** A move ends when every member has said "in sync" again, and a report on a new link does not count for that, since it may be of any age. But the manager thought of making sources dormant only while some member was not in sync.

**Fix.** It also does so once it has waited more than 4 s for those second reports. The conditions are the same. A member that is merely silent for that long is down anyway, and the liar could as well have said that it lags.

**Test.** `a_member_that_never_confirms_the_end_of_a_move_keeps_no_overdue_source_active`, in the manager's `membership::`.

**Cost.** None is known.
