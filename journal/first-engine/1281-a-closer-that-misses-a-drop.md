# 1281. N1281: a closer does not learn from the members that dead sources are dropped

**How it showed.** By reading, and then in a story at 4+2. Two dead servers have been replaced, and a new holder's close waits for them, since its record names them as sources. The manager drops them, tells the members, and dies before the holder
has renewed its records, which it does every 5 s. All six members are up and correct, and the close waits until a manager runs again. Nothing is lost.

**Cause.** Sources are dropped without a new epoch, and a member shows its record only to a request of an older epoch. A dropped source shows it too ([N971](0971-a-commit-that-a-former-liar-has-hidden.md)), but these are dead.

**State.** It is open. `a_closer_learns_from_the_members_that_dead_sources_are_dropped` is expected to fail, and `that_close_ends_once_the_manager_is_back` passes.

**Considered, and not built.** A member could answer `ListPending` with its record whenever that is newer than the closer's. But the closer then asks under that record, and only members that have it send a list. If a lost manager gave
it to one member alone, the others may have promised to take it from nobody ([N304](0304-a-recovering-manager-that-dies.md)), and a close that ends today would wait. A cure must keep the lists of both records apart. Even then the close waits if the manager dies
just before the drop.
