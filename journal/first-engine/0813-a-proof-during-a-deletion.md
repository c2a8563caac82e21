# 0813. N813: a host could bring back its attachment of a volume that was being deleted

**How it showed.** By reading, and then in a test of the manager. The fix of [N742](0742-an-unrefuted-deletion.md) had caused it. A host whose attachment dates from before a recovery is asked to prove it once that has ended.
Until the deletion was signed, the proof was taken. The attachment then outlived its volume.

**Cause.** Ending an attachment had always moved a fence, and an announcement moves none.

**Fix.** No attachment is restored to a volume that is being deleted.

**Test.** `no_grant_brings_back_an_attachment_of_a_volume_that_is_being_deleted` fails without the fix and passes with it. `hostile_schedules` checks that no deleted volume has an attachment.

**Cost.** None.
