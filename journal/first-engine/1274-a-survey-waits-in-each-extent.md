# 1274. N1274: a survey waited for a dead member in each extent

This was caused by the fix of [N1110](1110-a-half-committed-write-outlasts-two-moves.md#the-fix).

**How it showed.** In a story at 4+2. One member has missed one block in each of 513 extents, and another is dead. The lists take more than 10 s. By counting, 4,096 such extents would take 150 s.

**Cause.** Each comparison waited three ticks for the dead member, and eight run at a time.

**Fix.** Once at most f peers have left the page of digests unanswered for three ticks, no comparison waits for them. A survey then only lists sooner what it has not found to be complete, so its invariant is untouched.

**Test.** `a_survey_does_not_wait_for_a_dead_member_in_each_extent`, which catches the mutant `surveys_wait_for_each_extent`.

**Cost.** A correct member that is so late with its page has no three ticks more for its listings. So a few more blocks may be rewritten, within the same limit.
