# 2338: A restore with a slow clock stops every volume, also once the clock is right

**Found by** an independent test of suspected losses, by a model.

**How it showed.** The clock was an hour slow for the restored manager's first 2 s. `resume` succeeded, but no volume opened until the manager was restarted.

**Cause.** The term followed the clock, and was fixed at the start. The servers had promised a higher one, and refused every proposal.

**Fix.** Each report names the term that its server has promised. Once f+1 members of one group or log name a higher one, the manager begins a recovery in a term above it.
A term that the clock cannot give leaps by chance, since two managers on one copy would otherwise take the same term and the same ids. A host's claim is no longer refused because its attachment's id lies above the term's own.

**Not chosen.** A signed term could be believed from one server, but each disk would have to store it.

**Cost.** The control protocol has changed.

**Tests.** `a_restored_manager_whose_clock_is_behind_needs_no_restart`, `lost_managers.rs`, and the finder's script.
