# 1010. N1010: at 8+4, two liars that confirm restarts in turn hide two commits

**How it showed.** In a story that was written against the fix of [N970](0970-two-sources-at-8-4.md). Servers 0 to 9 hold a dead write B, and 0 and 1 have committed it. Servers 6 to 9 are rolled back, each in sync before the next. During each of
those recoveries, server 0 lies while server 1 is cut off, and then the other way round, so both confirm the restart. Both are then correct again. A close does not hear 2 and 3, and 4 and 5 hide B. The holder reads the old value, and two later liars finish B.
At most two servers are faulty at any moment.

**Cause.** N970 allows for f − 1 servers that hide a commit from a restarted one, since that is a fault itself. But they need not lie at the same moment. So B has eight pieces: two at members that have committed it and do not list it, two unheard, two hidden and two at later liars.
At 4+2 even one liar beside a restarted server is beyond the bound, and at 8+2 and 16+4 the count has room.

**State: open.** `nor_do_two_commits_that_were_hidden_in_turn_from_those_who_restarted` is expected to fail.
