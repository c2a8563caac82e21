# 2462: The removal of one server counted as consent for others

**Found by** reading the fix of 2003, by a model. A test of the real manager then showed the close.

**How it showed.** After `server remove --force` of one member, a log was also closed without another that only seemed to have forgotten it. One liar among the remaining four could then have hidden an acknowledged write.

**Fix.** That rule is deleted. A close does without only those members that were each given up, or that a salvage has named.

**Cost.** Beside one removed and one emptied server, each volume whose log has both needs `volume salvage --force`.

**Test.** `a_close_beside_an_emptied_member_waits_for_a_dead_one_until_that_is_back_or_both_are_given_up`.
