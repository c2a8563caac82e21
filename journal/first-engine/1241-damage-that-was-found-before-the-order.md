# 1241. N1241: a scrub did not report damage that was found before the order

**Fixed.** It misled the admin, and lost nothing. It was found by reading, after [N1213](1213-a-scrub-that-reported-no-damage.md).

**How it showed.** A server started on a file of cells that had been emptied, and its own pass found the loss. A scrub that was ordered next reported 0 damaged.

**The cause.** The server reported only how much its count of damage had grown since the order.

**The fix.** It reports how much that count has grown since it first reported the end of the last ordered scrub, or since it started. A scrub that is replaced before its end hands its findings on to the next. For the servers that have finished it, [the manager does that](1243-a-scrub-that-replaces-another.md).

**Its cost.** The number now includes what reads and background passes have found, which may have been repaired long ago. The count is not saved, so a scrub does not report what was repaired before the server's last start.

**The test.** `a_scrub_reports_what_a_start_has_found_and_the_next_one_does_not` failed without the fix.
