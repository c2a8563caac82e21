# 3062: Frozen and retired groups

**Problem.** [A group that was empty in a back-up could fork](2665-blank-leavers-fork-a-group-that-was-empty-in-the-back-up.md) after a forced `resume`, and a later volume was then unreadable for good. A restart forgot which disks had been blank, and a new volume's log vouched for the old record.

By reading we found three more ways to such a loss. An admin gives the blank leavers up, since "a group without volumes has nothing to lose". A snapshot of the manager's disk passes for a restart, so that no blank disk is noted. Or a growth that the back-up still wishes for puts a volume into the group.

| option | outcome |
|---|---|
| Let the group fork, and have the true record win later | The forked record has the higher revision. A server that is in both branches, and that the fork replaces, deletes its parts. |
| Freeze every empty group for good at each restore | This was the design. But a frozen group cannot move, so no member could ever be drained, removed or given a new key, after any restore. If such groups are dropped instead, nobody hands on the deletions that their members keep. |
| **Freeze every group, thaw it by the existing rule, and retire it only when it is in the way** | Chosen. An ordinary restore thaws everything as it resumes, and so behaves as before. |

**The rule.** A recovery freezes all groups, and at any start a blank disk freezes its empty ones. A frozen group gets no record and no volume, and does not count in the pool, so new groups are made. It thaws when its members vouch for it. The frozen groups and the blank disks are stored, in place of the list that each process kept.

A frozen group without volumes is retired once a member is drained, removed or has a new key. That is a row in the database, and nothing is signed. A member that is merely dead retires nothing, since it may come back with the volume. A relearned volume or a newer record brings the group back, and registers again any server that was removed meanwhile.

**A wrong guess.** That a snapshot forks the group as a back-up does. The mutant of that rule survived our first test, since without a recovery no revision leaps, and the true record wins. What is lost there is a new volume, whose data is on servers that the group has left.

**Cost.** While all groups are frozen, a new volume needs n servers up, to found a group. The deletions that a retired group keeps stay with its last members, and are not handed on. That takes the loss or the absence of most of its disks.

**Tests.** `forked_groups::`, of which two were expected to fail, and four are new. The mutants are `places_in_frozen_groups`, `blank_disks_freeze_nothing` and `retires_for_good`. [The search of lost managers](2400-a-search-of-lost-managers.md) passed with the seeds 0 to 699.
