# 1048. N1048: a recovery took the first of two joiners for a member that had joined

**How it showed.** By reading, and then in a test of the manager. Two dead members are removed by force, and neither successor catches up. The manager starts on a copy from before that. It then called a deletion confirmed on the word of
three older members and the first successor. The fourth older member, the two sources and a liar would be m members of the old record that lack it ([N741](0741-a-joiner-undid-a-confirmed-deletion.md)).

**Cause.** A group's record does not say who is still joining. A recovery marked only the latest member, though a removal by force can leave two.

**Fix.** It also marks each member whose position has a source, unless the state knows that this very member has joined. One that is in sync says so again, and then counts.

**Test.** `neither_of_two_joiners_confirms_a_deletion_after_a_recovery` fails without the fix and passes with it.

**Cost.** If a recovery finds several unfinished moves in one group, a successor that had joined, and is no longer in sync, is a joiner until it is. Confirmations and the group's next move may wait for that.

**Not covered.** A source that was removed by force is dropped early if the record has no room for another. Its successor was then marked only if it was the latest. That was [N1054](1054-a-joiner-whose-source-was-dropped.md), whose fix no longer goes by the sources.
