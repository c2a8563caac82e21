# 0602. N602: a lost group that turned up after a recovery never reached its members

**How it showed.** In a test of the manager. After `resume`, a liar shows the record of a group that no other server had heard of. The manager adopted it, and had not sent it to its members a minute later.

**Cause.** Since [N543](0543-two-lost-managers.md) such a record is sent only once it is signed anew. That was tried only when a member came up, promised, or had shown its records, and these had done so long before.

**Fix.** Each tick signs the groups that wait, if they are up to date.

**Test.** `a_lost_group_that_turns_up_after_the_recovery_reaches_its_members` fails without the fix and passes with it.

**Cost.** One pass over the groups twice a second, which was not timed.
