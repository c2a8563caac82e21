# 1052. N1052: after a start, each server's report had every group reviewed

**How it showed.** In an attack on the fix of [N1043](1043-promises-from-different-times.md), with 1,000 simulated servers and 4,000 groups, in a test build on a busy machine. The manager worked for 9.1 s before it could sign.
Without N1043's count it worked for 3.5 s. Each is a single run.

That matters beyond speed. A server that is not heard for 4 s is down, and its next report counts as a first one. N1043 needs two reports in a row, so a manager that takes longer than that for each round might never sign.
That sequel was not played.

**Cause.** A server's first report, and its first promise, each had the staleness check count all groups. N1043 made that count dearer.

**Fix.** Those reports leave the count to the plan, which they ask for anyway, as repeated promises did already. The same run then took 0.3 s.

**Tests.** `a_start_costs_no_review_of_all_groups_for_each_server` counts the reviews. It fails without the fix and passes with it. `promises_of_one_moment_come_about_beside_liars_restarts_and_slow_reports` has the other attacks on N1043, which it withstood.

**Cost.** The check can end 20 ms later.
