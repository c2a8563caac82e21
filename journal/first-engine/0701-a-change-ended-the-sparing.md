# 0701. N701: after a restore, any change of a volume took its disk from a spared sharer

**How it showed.** In a test of the manager. As in [N581](0581-a-restore-ended-spared-grants.md), but the volume is grown before the sharer has proved its attachment. Its proof was then refused (P55).

**Cause.** Each record spared only the grants of the attachments that the manager knew of.

**Fix.** A record that moves no fence spares what the last one did. Ending an attachment that may have a grant always moves a fence, so no detached node stays spared.

**Test.** `a_change_that_moves_no_fence_goes_on_sparing_a_sharer_that_has_yet_to_prove_its_attachment` fails without the fix and passes with it.

**Cost.** None. A record that moves a fence still spares no grant that has yet to be proved.
