# 1386. N1386: a scrub repeats the findings of the one before

**Fixed in part.** It misleads the admin, and loses nothing. It came with [N1243's fix](1243-a-scrub-that-replaces-another.md), and was found in an attempt to break that. That fix stays, since it is worse to leave damage out than to report it twice.

**How it showed.** A scrub ended beside a dead server, and reported five damaged pieces. The server came back, and the admin ordered another scrub while it was making up for the first. That reported the same five pieces again.
To make up for a scrub can take hours, so this is an ordinary course of events.

**The cause.** At an order, the manager took the last scrub for unfinished if any server that was up had not ended it.

**The fix.** The manager remembers that a status has shown the scrub as over, which is what ends the command. The next order then clears the counts.

**What is left.** That is not saved, since it would change the database's format. So the findings are repeated if the manager restarts in between, and a server is still making up at the next order.

**Tests.** `a_scrub_does_not_repeat_the_findings_of_one_that_a_server_is_making_up_for` fails without the fix. `nor_does_it_repeat_them_after_a_restart_of_the_manager` is expected to fail.
