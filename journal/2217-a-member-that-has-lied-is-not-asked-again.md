# 2217: A member that has lied is not asked again

**Found by** [the review of the protocol](1680-review-of-the-protocol.md).

**How it showed.** A commit waited until a dead member was back or replaced, although a quorum was correct again. That took a dead server, and another that for a moment said that it lacked certificates.

**Cause.** A member that still lacked certificates after it had been sent them all was not asked again in that ballot, so that no liar had the largest request sent without end.

**Fix.** It is asked again after 15 s. The usual pauses were tried first, and had the change sent 13 times in ten seconds.

**Test.** `a_vote_ends_beside_a_dead_member_once_another_stops_saying_that_it_lacks_certificates`.
