# 0160. H20: one false incarnation stalled a read

**How it showed.** In a story with one server down and one liar. The liar said that a correct member had restarted, and the read waited for
ten minutes, although m correct members agreed. Beside a silent liar it ended at once.

**Cause.** `Incarnations::believed` discarded both sides of such a dispute.

**Fix.** It counts the largest set of responses without a dispute, by a search that leaves out at most four. That is safe, because a
response that is left out is like one that never came. Commits and scans are sent again to every member that is on either side of any
dispute, since any of them may be the outdated one.

**Test.** `cancelled_vote::m_correct_members_serve_a_read_whatever_a_liar_says_of_their_incarnations` failed before the fix. The mutant is
`disputes_cancel_both_votes`.

**Cost.** Nothing while all responses name the same incarnations. Otherwise the search tries at most some sixty sets. It was not timed.
