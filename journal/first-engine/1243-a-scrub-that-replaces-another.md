# 1243. N1243: a scrub that replaces another drops its findings

**Fixed in part.** It misleads the admin, and loses nothing. It was found in an attempt to break [N1241's fix](1241-damage-that-was-found-before-the-order.md), and is older than that.

**How it showed.** In the manager's tests, one server had finished a scrub and reported damage when a second scrub was ordered. The outcome left that damage out. A command that waits for the first scrub prints the outcome of the second,
so both commands can say that no damage was found. The damage is repaired, and `stonework server list` counts it.

**The cause.** The manager kept only the latest scrub's count for each server, and a server that has reported its end begins to count anew.

**The fix.** The manager adds to each server's count, and clears the counts at an order only if the last scrub has ended at every server that is up. For each order it also takes one late report of a replaced scrub from each server.
The saved row keeps its layout, and every build can read what another has written.

**Its cost.** A finding can be reported twice. That happens if a server that was down at the end of a scrub is still making up for it at the next order, and the manager has restarted meanwhile ([N1386](1386-a-scrub-repeats-old-findings.md)).
It also happens if the manager was restored to a state from before a scrub.

**The tests.** `a_scrub_that_replaces_an_unfinished_one_reports_what_that_has_found` and `the_end_of_a_replaced_scrub_counts_once_if_it_is_reported_late` fail without the fix.

**What is left.** The command asks for the status ten times a second. If its scrub ends and another is ordered between two of those requests, or while the command is paused, it still prints the outcome of the second alone.
`a_scrubs_findings_outlast_an_order_that_comes_just_after_its_end` is expected to fail. A cure would keep the outcome of each scrub, and let the command ask for its own, which changes the database and the control protocol.
