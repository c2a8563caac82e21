# 0554. N554: an outage still had a correct holder fenced, if a refusal came just before it

**How it showed.** In a story. A holder's second write is refused as over quota while its first is under way, and then five servers go away for a minute. After 30 s the holder asks for a new generation, and so to be fenced.

**Cause.** Since [N311](0311-an-outage-is-no-hoarding.md) those 30 s count only while a quorum answers. But a member that had refused once counted as answering for ever.

**Fix.** It no longer does once its link is down, or it has been silent for 10 s.

**Test.** `budget_in_an_outage::nor_does_one_whose_write_was_refused_just_before_the_outage` failed before the fix.

**Cost.** None that was seen. No format changes.

**What is left,** by reading. A member that has given its tags is not asked again, and still counts. So the holder can still be fenced if only such members go away, which is a case of [H24](0164-a-fence-gave-io-errors.md).
