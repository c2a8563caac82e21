# 4243: A correct gateway was accused after a change of seats

**Found by** an independent test of the log, by a model.

**How it showed.** At f = 2, two seats changed in one commit, and one leaver came back in the other's position. The status then had certain evidence that the gateway had sent a false fragment.

**Cause.** A member excused a fragment for another position only if the request named a revision from before its seat. But a request that is sent again names its sender's newest revision, and a timed append outlives the commit.

**The fix.** The member goes by the entry's number. A holder sends a leaver nothing from the commit's mark on, so each fragment for an earlier position is at or below the record's mark. It costs nothing: a liar's junk below that mark is refused without evidence, and was obsolete anyway.

**Test.** `an_entry_that_is_sent_again_does_not_convict_its_holder_at_a_member_with_another_position`, which failed before the fix.
