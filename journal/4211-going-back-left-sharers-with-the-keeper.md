# 4211: Going back to 0.3.0 left sharers hanging in the keeper

**Found by** an independent test of the fix for [4222](4222-a-restart-between-two-pieces.md), by a model, before any release had it. A gateway went back to 0.3.0 by a clean restart. Each sharer that had written hung for good, and the health was `ok`.

**Cause.** The stopping gateway left those connections to a successor that knows nothing of them.

**Fix.** A gateway parks connections only once the manager has told it of the switch to format 12. A keeper that looks for another gateway would need a timer, and would not cover systemd's store.

**Cost.** Until the switch, a clean restart treats sharers as 0.3.0 did.

**Test.** `sharer_through_going_back.py`.
