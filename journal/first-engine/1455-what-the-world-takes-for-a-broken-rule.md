# 1455. Two assertions of the manager's `World` that random requests trip

Random, late and repeated requests of an admin, with restarts and old copies, tripped "signed by a manager that may be stale" and the checks of groups. Neither shows a fault of the manager. `World` looks only at the rows at the end
of each turn, and compares them with the last rows that it saw of any manager. That is too narrow for such schedules, and it is left as it is.

**"Signed by a manager that may be stale"** has two causes.

- A held request is applied after a server's response has been made, and signs a record again. The server gets the first revision, the row has the second, and `World` never sees the first. A later recovery adopts it from the server,
  and `World` takes it for newly signed. Both revisions leave only after the commit, so two turns would have done the same. This explains all 17 cases in 1,200 seeds.
- One report has a record signed, and the next report in that turn shows that the state is an old copy. This arose only in a schedule that was written for it. The record was signed while its group was known to be up to date,
  as it could have been a turn earlier. No server is sent it during the recovery, and a group's record is signed anew afterwards.

**The checks of groups** failed in 110 of 300 seeds. In 103, one turn had signed two revisions of a group, such as a revocation and the move that follows it, and `World` took them for one step. In 7, it compared with a record
that the manager's old copy lacked.

**The check that was made instead.** With a temporary hook, each signed revision was checked against the one that it replaced, by the same assertions. In 6,000 seeds with about 70,000 moves, nothing was signed without the right to sign,
no step replaced two members, and no source was dropped early. In two seeds an epoch rose with no other change: a relearned revocation was applied again to groups of which some had it already. That is harmless,
and the fix of the opposite case, [N1456](1456-a-server-revoked-in-some-of-its-groups.md), has ended it.
