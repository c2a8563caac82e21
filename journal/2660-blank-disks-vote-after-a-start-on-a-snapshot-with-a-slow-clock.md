# 2660: Blank disks vote after a start on a snapshot with a slow clock

**Found by** reading, as a lead of [2401](2401-a-slow-clock-let-blank-disks-vote.md). An independent test of the operator's tools, by a model, showed the case without groups on real processes.

**How it showed.** As in 2401, blank disks were admitted in too low a term and spoke for a log that they never had. The manager was on a copy or a snapshot, or its back-up had no group, or one of the two servers with disks hid the term.

**Cause.** Only a recovery with groups waited, and only for f+1 members.

**Fix.** After every start, a blank disk waits until 2f+1 members of one of its groups have reported. One of them is correct and has the [signed trace](2405-one-server-refuses-a-restored-manager.md) of the last term.
Without groups it waits for the end of a recovery, or for half the servers that have used a disk.

**Not chosen.** A disk could speak only for the terms that it has heard of. That needs no wait, but each disk would keep a list of terms.

**Cost.** If the manager starts while no more than 2f members of a group have their disks, the blank ones count as down until `resume --force`.

**Tests.** `slow_clocks.rs`, and `blank_disks_vote_after_a_restore_of_a_back_up_without_groups.py`.
