# 0831. Random runs check when a dead write may take effect

**The gap.** Linearizability lets a write that was never acknowledged take effect at any time. So random runs could see neither [L26](0126-a-standby-and-a-dead-holder.md) nor N620, and only stories did.

**The check** (`lab/sim/src/checks/dead_writes.rs`) judges the history again, and gives such writes an end.

- For all clients, a write ends once m members of its group have durably fenced the last generation in which its host prepared anything. Liars count as having done so.
- For a standby's own reads, a holder's write ends with that holder's crash.

The blocks of a volume that a lying client has falsely closed are left out, since that client could have written them.

**What it has found.** Nothing so far, and no random run has made it fail. The mutant `standby_ignores_pending` survived 14,000 runs with standbys, and `spared_grants_read_freely` and `readers_not_fenced` 3,000 runs each. So chance
seldom plays these bugs, if ever, and the stories remain what keeps them out.

**It does fire.** It now judges every story too. Under `standby_ignores_pending`, it is what fails `a_dead_holders_write_does_not_appear_over_what_the_standby_has_read`. Under the other two mutants, it failed both
stories of `detach_at_four` when we took their own assertion out. It gives no end to a lying writer's writes.
