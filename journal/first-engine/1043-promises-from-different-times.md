# 1043. N1043: promises from different times were added up

**How it showed.** By reading, and then in a test of the manager. Four servers confirm a deletion, and the manager starts on an old copy. One of the four reports with an empty disk, and catches up while it is cut off from the manager.
Another then does the same. With the two that lack the deletion, that made m promises. The manager signed a live record, and the volume was back for good. No two servers were ever faulty together.

**Cause.** [N953](0953-confirmations-from-different-times.md) counts those that confirm a change at one moment. Those that a later manager hears were still counted whenever they had spoken.

**Fix.** The m members must each have shown the promise, with their newest records, before one moment, and again in a report that was made after it. At most f are faulty at that moment. Each of the others shows the record in one of the
two reports, unless it is faulty in both and correct in between. Once a group has passed, it stays so for the term, as before.

**Tests.** `promises_from_different_times_do_not_undo_a_confirmed_deletion` fails without the fix and passes with it. `a_group_stays_up_to_date_when_its_members_leave` has the last sentence.

The scripted servers of `generations_rise_across_a_restart` showed their promise only once. They now report again, as real ones do, and its assertions are the same.

**Cost.** One more round of reports after each start and each `resume`, which the manager asks for at once. A group whose members have never been in touch with the manager m at a time waits for that. The effect on a large fleet was not measured.

**Not covered.** A server that lies in both reports counts as a liar in between, as it does during a call ([N892](0892-liars-in-turn-during-one-call.md)). The pages that servers show in a recovery, and the check of
[revoked admins](0132-a-manager-without-its-database.md) that rests on them, are not counted at one moment. No test has made use of that.
