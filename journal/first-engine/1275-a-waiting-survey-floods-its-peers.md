# 1275. N1275: a survey that waited flooded its peers, and did not tell the one that was behind

This was caused by the fix of [N1110](1110-a-half-committed-write-outlasts-two-moves.md#the-fix).

**How it showed.** In the runs of [N1272](1272-a-close-waits-for-a-member-that-is-behind.md), on a busy machine. At 8+4 a volume of 1 GiB took up to 136 s to open, and with all nodes on two cores it was not open after 150 s, in two runs of two. The second half
of the fix alone did not cure that. In two runs with it, each server had served some 50,000 listings of 256 extents, and the one that was behind had caught up in none of its groups.

**Cause.** A comparison asked all peers again every three ticks, even those that had yet to answer. Once a listing took longer than that, the queues only grew, and the resyncs for which the survey waited were behind them.
Besides, a member that had only been cut off did not know that it was behind, and found out in its next routine cycle, some two minutes later. One that knew took the extents in its own order.

**Fix.**

- A comparison asks again only the peers that lack something. It asks one that has not answered only every thirty ticks.
- A repeated request is marked by its step. A member that is catching up then resyncs the extent as it would for a client's read. Any other brings its next cycle forward, as for a Commit whose Prepare it has missed. So a liar gets
  no more than a hostile client does.

**Tests.** `a_survey_that_waits_asks_a_silent_peer_only_now_and_then` and `a_member_for_which_a_close_waits_does_not_wait_for_its_routine_cycle`, which catch the mutants `surveys_flood_slow_peers` and `surveys_hurry_nobody`.
The early resync has no test of its own. The runs on two cores now take 12 and 14 s.

**Cost.** A survey that waits notices a lost request only after three seconds.
