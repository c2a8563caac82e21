# 1243. N1243: a scrub that replaces another drops its findings

**Open.** It misleads the admin, and loses nothing. It was found in an attempt to break [N1241's fix](1241-damage-that-was-found-before-the-order.md), and is older than that.

**How it showed.** In the manager's tests, one server had finished a scrub and reported damage when a second scrub was ordered. The outcome left that damage out. A command that waits for the first scrub prints the outcome of the second,
so both commands can say that no damage was found. The damage is repaired, and `stonework server list` counts it.

**The cause.** The manager keeps only the latest scrub's count for each server, and a server that has reported its end begins to count anew.

**The test.** `a_scrub_that_replaces_an_unfinished_one_reports_what_that_has_found` is expected to fail.

**Not built.** The manager could add to each server's count, take late reports of the replaced scrub, and clear the counts only when the last scrub was over. That changes the meaning of a saved row.
