# 2217: A member that has lied is not asked again

**Found by** [the review of the protocol](1680-review-of-the-protocol.md).

**How it shows.** A commit waits until a dead member is back or replaced, although a quorum is correct again. That takes a dead server, and another that for a moment says that it lacks certificates.

**Cause.** A member that still lacks certificates after it has been sent them all is not asked again in that ballot, so that no liar has the largest request sent without end.

**Open.** An untried fix is to ask it again after a pause that doubles.

**Test.** `a_vote_ends_beside_a_dead_member_once_another_stops_saying_that_it_lacks_certificates`, expected to fail. It passes without the lie.
