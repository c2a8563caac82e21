# 4054: A restore left half a set

**Found by** an independent test of the manager, by a model.

**How it showed.** The manager was lost amid a set, and an earlier back-up was restored. One snapshot was `ready` and the other absent, and the repeated command failed with "already exists".

**Cause.** Only the manager's table knew of sets, and no signed record did.

**Fix.** In format 12, a set's pin is made with a mark that names the set's range of ids. It is pending while it has that. Once all are made, a further record of each volume takes the mark away. A manager that finds a marked pin finishes the set if all its pins exist or one has no mark. Otherwise it deletes them, once its state is current and every volume is checked.

| option, not built | why not |
|---|---|
| Name the set in its pins for good | A missing member may have been deleted later, and taking that for half a set is the loss of 4042. |
| Make the pins without names first, and name them in a second record | It needs no format, but a loss between two namings leaves the same half. |
| Put the mark into the pin's name | It needs no format, but every user of a name would have to know it. |

**Cost.** One more record for each volume of a set, before its guest goes on. Before the switch, half a set can still be left. While some volume's log is lost, a part of a set stays pending, until an admin deletes it.

**Tests.** `a_manager_that_is_lost_at_any_step_of_a_set_leaves_all_of_it_or_nothing`, `no_snapshot_of_a_set_can_be_used_before_all_are_made`, and the mutant `takes_half_a_set`.
