# 1213. N1213: a scrub reported no damage on a rotten disk

N1213 came with [N1210's fix](1210-losses-that-were-found-one-by-one.md), and went when that was undone. Its cause is [N1241](1241-damage-that-was-found-before-the-order.md), which is now fixed.

**How it showed.** In `full_and_forgetful`, a part of [the check of the promises](../docs/AUDIT.md#the-run-at-e950a04), `stonework scrub` reported 0 damaged while `server list` showed 1,543. The rot was repaired.

**The cause.** An ordered scrub counted only the damage that was found after the order. The store's own pass had begun 0.35 s earlier.

**The test** is that part, which passed at `fb09e22`. It met the bug by a race.

That way of counting was older than the fix, since a start on damaged files begins a pass too.
