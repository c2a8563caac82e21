# 0953. N953: confirmations from different times were added up

**How it showed.** By reading, and then in a test of the manager. One server alone has a deletion, and says so. It returns on an old disk, catches up from peers that lack the deletion, and does not reach the manager. It is then no longer faulty.
Later a liar and two correct servers confirm, which made four, and the command succeeded. A manager on an old copy was then forced on without those two, and the volume was back. Fences and revocations were counted in the same way.

**Cause.** The manager counted each member's last word, however old. So servers that were faulty in turn all counted.

**Fix.** The 3f+1 members must have the change at one moment. Each must have said so before that moment, and again in a report that it has made after it, on the same link and with no lower report in between.

**Why it is safe.** The rule only counts fewer members than before. A server that loses its disk starts anew, on a new link or with an empty cursor. So of those that count, all but the f that lie at that moment have the change: 3 at 4+2, and 5 at 8+4.
At most m-1 members lack it or lie, so one that catches up from m peers later hears one that has it. A liar that reforms without a restart is not covered, as in [N801](0801-a-former-liar-that-does-not-restart.md).

**Tests.** `a_server_that_is_down_confirms_nothing` and `nor_does_one_that_has_lost_its_disk_before_it_is_missed` fail without the fix and pass with it.

**A test that changed.** In `a_restart_does_not_forget_who_holds_a_refuted_deletion`, a replaced manager discarded a volume at two servers, on their word and the old word of three others. The test now demands that it discards nothing. Its last assertion is the same.

**Cost.** A confirmation takes one more round of reports. To keep that short, a server reports about 7 more times in the half second after it is sent a volume's record or a revocation, and one whose sync has taken half a second has its peers report again.
The effect on a large fleet was not measured.

**Not taken.** To count only the servers that are up would leave the 4 s in which the manager has yet to miss one.
