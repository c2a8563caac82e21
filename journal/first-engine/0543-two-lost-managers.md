# 0543. N543: the record of a second lost manager undid a move

**How it showed.** In the manager's own tests. One manager signs a move and is lost. The next, on an old copy, signs another record of the group, and is lost too. Only a liar has either. A third recovers, is shown the move, resumes, and sends it out.
Then the liar shows the second record. Its revision is higher, so the manager adopted it, and the group forgot a member.

**Cause.** A recovery sent what it had found under the revision with which it had found it. In Paxos, a proposer proposes the value that it has found under its *own* ballot.

**Fix.** After a recovery, each group's record is signed anew as soon as m members have promised, and is not sent before. Its revision is then above those of all earlier terms. A plain start needs none of this: had a rival signed anything,
m members would have its proof, and the start would become a recovery before m+f had any record from it. Lost records of volumes are merged, and so need none either. The exception is a deletion, so one that a recovery has found is confirmed only by its second record.

**Test.** `a_move_that_a_recovery_has_found_is_not_undone_by_the_record_of_another_lost_manager` and `a_deletion_that_a_recovery_has_found_is_not_confirmed_while_another_lost_record_can_undo_it`, which fail without the fix.

**Tests that changed.** `only_a_grant_that_is_still_good_brings_an_attachment_back_and_only_for_its_holder` expected the very records from before the recovery. It still compares the whole response, with only the groups' revisions raised.

**Cost.** A recovery signs one record for each group, and every host fetches those of its volumes. That was not measured at scale. A group of which fewer than m members report is sent no record.
