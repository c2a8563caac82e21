# 0950. N950: a repeated deletion was announced without end

**How it showed.** By reading, and then in a test of the manager. The fix of [N742](0742-an-unrefuted-deletion.md) had caused it. A manager on an old copy is forced on without a volume's servers, and so lists a volume that is deleted.
The admin deletes it again. When the servers were back, the manager signed a new record of the volume in every turn, for ever. The deletion was never confirmed, nor was that of any later volume of that name.

**Cause.** The volume stayed among those whose deletion is yet to be signed. A record that discards lacks the mark of an announcement, so the manager announced again, and that record lacked it too.

**Fix.** A volume whose deletion is relearned is taken off that list.

**Test.** `a_repeated_deletion_ends_when_the_first_turns_up` fails without the fix and passes with it.

**Cost.** None.
