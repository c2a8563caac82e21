# 2660: Blank disks vote after a start on a snapshot with a slow clock

**Found by** reading, as a lead of [2401](2401-a-slow-clock-let-blank-disks-vote.md). An independent test of the operator's tools, by a model, showed two cases on real processes.

**How it showed.** As in 2401, blank disks were admitted in too low a term and spoke for a log that they never had. The manager was on a copy or a snapshot, or its back-up had no group, or one of the two servers with disks hid the term. Or the members that reported were in no log, and had never been told the term.

**Cause.** Only a recovery with groups waited, and only for f+1 members.

**Fix.** After every start, a blank disk waits until 2f+1 members of one of its groups have reported. One of them is correct and has the [signed trace](2405-one-server-refuses-a-restored-manager.md) of the last term.
Without groups it waits for the end of a recovery, and for half the servers that have used a disk.

**Two faults of the first fix** were found by an independent test of it. Any `resume` that ended a recovery let the blank disks in, which lost the write again. And the command sent `--force` only if it was refused without.

**Not chosen.** A disk could speak only for the terms that it has heard of. That needs no wait, but each disk would keep a list of terms.

**Cost.** If the manager starts while no more than 2f members of a group have their disks, the blank ones count as down until `resume --force`.

**Tests.** `slow_clocks.rs`, `blank_disks_vote_after_a_restore_of_a_back_up_without_groups.py`, `blank_disks_vote_after_a_plain_resume_of_a_back_up_without_groups.py`, `servers_outside_a_log_let_blank_disks_vote_after_a_restore.py` and `resume_with_force_does_not_let_new_disks_in.py`.
