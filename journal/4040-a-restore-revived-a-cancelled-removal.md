# 4040: A restore revived a cancelled removal, and a write was lost

**Found by** an independent test of suspected losses, by a model.

**How it showed.** Two servers were given up with `server remove --force`, the manager was backed up, and the removals were cancelled. Later that back-up was restored while the two were down. The manager closed a log without them,
one faulty server hid an acknowledged write, and the guest read the value before it for good. The health was `ok`, and the two sound servers were removed.

**Cause.** A recovery voided tokens, but kept `is_given_up`, the intent to abandon the server, and `salvaged_log`. The end of a consent left nothing on the servers, so a manager on an unnoticed snapshot had no way to learn of it either.

**Fix.** A consent is treated as a token is.

- A recovery, and a start on a known copy, void every consent. A removal goes on as a drain, unless the server's key is revoked.
- A cancelled removal, and a salvage whose log has its quorum again, leave a trace. `drain --cancel` waits until that is confirmed.
- The steward may reach servers that have not yet reported to a new manager. So a consent counts only once as many of the log's members have reported as it leaves for a quorum. The close needs those anyway.

**Not chosen.** Voiding consents at every start needs no trace, but each failover would then stop a rebuild until an admin noticed. Tying them to the admins' probation fails where a salvage is needed most: with three of six servers lost, that probation never ends.

**Cost.** After a restore the admin repeats a removal or a salvage that was under way. `drain --cancel` fails after a minute if a group cannot confirm the newest trace, though the change is made. A consent that is already in a signed record stays there until a quorum is back, as before.

**Tests.** `decisions::consents`, and the mutants `consent_outlasts_restore`, `consent_ends_without_trace` and `consent_needs_no_report`.
