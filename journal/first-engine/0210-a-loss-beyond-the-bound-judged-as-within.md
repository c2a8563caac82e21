# 0210. The simulator judged two faults at once as one

**How it showed.** Seed 1000001759 failed at 4+2, with no liar: the newest committed version had fewer than m holders. Server 5 got an old
disk, and a member that was cut off from it committed on its old tag. While server 5 still waited for that member's confirmation, a scripted
attack gave server 4 an old disk too. Those are two faults at once, since server 5 had not said that it was in sync.

**Cause.** A server that waits for confirmations keeps `may_fail` from allowing another fault, but it does not count in `is_beyond_bound`.
`may_exceed_bound` overlooked it as well. So the second loss was allowed as one beyond the bound, and then judged as one within it.

**Fix,** in the simulator. `may_exceed_bound` allows a loss only if the run then counts as beyond the bound. No check excuses more than
before, and no schedule within the bound is left out.
