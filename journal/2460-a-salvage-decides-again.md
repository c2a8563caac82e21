# 2460: A salvage did not decide again when servers came back

**Found by** reading the fixes of 2007 and 2140, by a model. A test of the real manager then showed it.

**How it showed.** Four servers had old disks, and stopped answering right after the admin's consent. They came back with their true disks, and the close then committed without a write that all six had.

**Cause.** A closer decides once, and may wait long for its commit.

**Fix.** While a log has lost members, its closer loses its generation if those change, if one of the volume's servers connects anew, or if the manager restarts. That record comes before any petition, so no commit overtakes it.
It names the steward as the user. A plain fence would have to be stored first, or a manager that crashed while proposing it would take its own state for outdated.

**Cost.** A server that keeps reconnecting keeps such a close from ending, until it is stopped.

**Test.** `a_salvage_decides_again_when_servers_return_before_its_commit`.

It was also suspected that a restart of the manager lets blank disks in, since their time is only in memory. It only begins their ten minutes again (`blank_disks_are_kept_out_across_restarts_of_the_manager`).
