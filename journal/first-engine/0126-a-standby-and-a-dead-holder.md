# 0126. L26: a standby reads A, and later a dead holder's B

**How it showed.** A holder dies while its Commits of B are on their way. A standby reads A, the Commits arrive, and the standby takes over
and reads B. The history is linearizable, since B was in progress. But the same client has seen the block change without a write of its own.

**Cause.** A standby read like any reader, and so passed over pending versions.

**Fix.** A report names the member's highest pending rank, where it had a flag. A standby's floor is the m-th lowest of what the members have
committed *or* hold as pending in the present generation, and its read returns only a version at or above that.

**Why that is enough.** A dead holder's B can take effect only if its secret was revealed, so m+f members gave tags before the read began. A
Prepare that is late belongs to a write that was revealed without it, or never will be. At most f members lack B and f lie, and 2f < m, so the
m-th lowest report reaches B: 4 > 2 at 4+2, and 8 > 4 at 8+4. A member that joins or loses its disk reports a placeholder, as it does for a
sharer's floor ([0108](0108-a-dead-sharers-write.md)). A holder reveals nothing on a tag that a restart has withdrawn
([0500](0500-a-dispute-with-an-unheard-peer.md)). Older generations were closed before the standby got its grant.

**Why it ends.** The floor rests on each member's first response, so later writes do not raise it. Beside f faulty members it is above the
answer only if f+1 correct ones hold a pending version. A live holder commits that version, or collects it. For a dead one it is confirmed
garbage, so the steward fences the holder after its grace. The standby's own takeover ends the wait too.

With the usual grace of 180 s, a standby's reads hung for minutes after a plain kill of the holder under load. So beside a standby, a gateway
may be silent for only 10 s while garbage is confirmed (`a_silent_gateway_with_confirmed_garbage_keeps_its_standby_waiting_only_briefly`, which fails without that rule). A live
gateway always has a watch at the manager, so it is fenced only if it is cut off from the manager and has also left a write unfinished for 15 s. A
library client calls once a minute, and keeps the usual grace.

**What no rule can prevent.** A holder that is alive when the members answer may write afterwards and then die. The standby cannot tell that
from a holder whose write is acknowledged.

**Tests.** `standby_and_a_dead_holder::a_dead_holders_write_does_not_appear_over_what_the_standby_has_read` was expected to fail, and now passes.
The module's other stories cover liars at both codes, and each thing that the read must not wait for. The mutants are `standby_ignores_pending`,
`standby_awaits_closed_generations` and `standby_awaits_lost_versions`. On real processes:
`a_standbys_read_waits_for_a_dead_holders_write_until_the_steward_has_settled_it`.

**Changed tests.** Four stories had a standby read A beside a pending B, which is the bug.

- `control_an_acknowledged_write_must_appear` demands B twice, where it demanded A and then B.
- `control_the_first_read_must_end_though_the_commits_never_come` is now `if_the_commits_never_come_a_close_ends_the_read`. It demands the wait,
  and A after either kind of close.
- `a_standby_that_reads_an_unfinished_write_does_not_disturb_its_writer` demands the new value, once the Commits get through.
- In `a_dead_write_does_not_surface_over_what_a_standby_read_before_it_took_over` one read comes before the dead write, and another waits across
  the takeover. Its final assertion is the same.

**Cost.** The wire format changes: a report with a pending version grows by 12 bytes. A standby's read that meets a write in flight waits for a
retransmission, at least 20 ms. Beside a dead holder whose Commits are lost, a read of that block waits for 15 s and the holder's grace, and for as
long as no manager runs, which is an exception to P43
(`a_standby_reads_the_block_of_a_dead_holders_write_without_the_manager` is expected to fail). It also waits while a live holder's write of that block is stalled, as with 2f servers
down, and a lying holder can make it wait until the takeover. Other readers are as they were. Nothing was timed.

**Beside one dead and one lying member** a read can wait until the takeover. A dead holder's Prepare has reached one correct member, and the liar claims it too. Three reports are then too few for the floor. The liar reports no
garbage, and the manager fences no holder on one member's word. `a_standby_reads_beside_a_dead_member_and_a_lying_one` is expected to fail. That is more than the f dead or lying servers beside which calls must end.

Two cures were counted, and not built.

- 2f+1 reports that lack B would do in place of m, if only f members lack B and f lie. But the standby sees the same in this run: one member gave a tag without storing B and lies no longer, one has missed B, and a third now hides it.
  The silent member and the two that report B hold it, which with the liar makes m. B can then appear. No two servers are faulty together there, as in [N643](0643-a-former-liars-hidden-piece.md), so the standby must wait.
- The manager could fence a silent holder on one member's report. But then any liar could have a correct holder fenced that is only cut off from the manager, and the close would still need the liar's list.
