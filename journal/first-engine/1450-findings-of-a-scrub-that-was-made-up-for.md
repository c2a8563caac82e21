# 1450. N1450: no command reports the findings of a scrub that was made up for

**Open.** It misleads the admin, and loses nothing. It was found by reading, and then shown in a test of the manager. It is older than the fixes of [N1243](1243-a-scrub-that-replaces-another.md) and [N1386](1386-a-scrub-repeats-old-findings.md).

**How it shows.** `stonework scrub` ends beside a server that is down. That server returns, makes up for the scrub, and reports damage. The next `stonework scrub` leaves that damage out, although it is meant to report all that
each server has found since the last such command. The damage is repaired, and `stonework server list` counts it.

**The cause.** A server that has reported the end of a scrub begins to count anew, and the manager clears every server's count at the next order. It does not know which of those counts a command has printed.

**What a cure needs.** The manager would have to keep the counts that have arrived since the command ended, also across a restart, which changes the database's format. To keep all counts would bring N1386 back. No fix has been tried.

**Test.** `a_scrub_reports_what_a_server_has_found_in_making_up_for_the_last` is expected to fail.
