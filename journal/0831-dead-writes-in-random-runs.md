# 0831. Random runs check when a dead write may take effect

**The gap.** Linearizability lets a write that was never acknowledged take effect at any time. So random runs could see neither [L26](0126-a-standby-and-a-dead-holder.md) nor N620, and only stories did.

**The check** (`lab/sim/src/checks/dead_writes.rs`) judges the history again, and gives such writes an end.

- For all clients, a write ends once m members of its group have durably fenced the last generation in which its host prepared anything. Liars count as having done so.
- For a standby's own reads, a holder's write ends with that holder's crash.

The blocks of a volume that a lying client has falsely closed are left out, since that client could have written them.

**What it has found.** Nothing so far, and it has yet to be seen to fail. The mutant `standby_ignores_pending` survived 14,000 runs with standbys, so chance may seldom play L26. The stories remain what keeps both bugs out.
