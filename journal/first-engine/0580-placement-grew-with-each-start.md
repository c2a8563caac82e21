# 0580. N580: each start of the manager made every placement take more memory

**How it showed.** In a unit test only. After 1,000 starts, the placement of one volume made three vectors of 256,000 entries for 7 servers. A manager that its unit restarts every 2 s gets to 11 million in a day.

**Cause.** The vectors were indexed by the servers' ids, which [leap at each start](0113-every-start-is-a-term.md).

**Fix.** They are maps.

**Test.** `the_starts_of_a_manager_do_not_make_a_placement_larger` fails without the fix and passes with it.

**Cost.** A lookup in a hash map for each member of each group that is considered, which was not timed.
