# 1150. N1150: a recovery took a joiner whose source was a member again for one that had joined

**How it showed.** By reading, and then in a test of the manager. A member is replaced, and comes back as a source. Its successor gets in sync, but has yet to sync the manager's records, and so is still a joiner. Another member dies and is removed by force,
and only the source can take its shard. The manager starts on a copy from before these two moves. It called a deletion confirmed on the word of three older members and the joiner.

**Cause.** As in [N1054](1054-a-joiner-whose-source-was-dropped.md), the record has no source at the joiner's position, and the joiner is not the latest member. This way takes two moves, and no full record.

**Fix and cost.** Those of N1054.

**Test.** `nor_does_a_joiner_whose_source_is_a_member_again` fails without the fix and passes with it.
