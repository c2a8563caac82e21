# 2520: A running guest stops reading when dead servers are replaced

**Found by** an independent test of the core, by a model, on real processes.

**How it showed.** Two members of the log died, and the manager restarted. Once it had replaced them in the groups, every read hung (P19, P28).

**Cause.** `can_be_left` tells the holder to leave its log once three members are up. But no petition is judged until q have answered the new term's check, and a holder that may have left reads nothing.

**Fix.** The demand to leave a log is withheld until that log is checked in this term. A holder asks the manager before it leaves, and now stays if the answer lacks the demand.

**Cost.** None: the commit could not have been recorded.

**Tests.** `a_holder_reads_on_when_two_dead_members_are_replaced_after_a_managers_start`, and `lab/reproducers/finds/slow/a_running_guest_stops_reading_when_dead_servers_are_replaced_after_a_managers_restart.py`.
