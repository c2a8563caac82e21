# 1301. N1301: on an old copy, a revoked admin reads the lists until a server reports

**Open.** It breaks P58, and loses no data. The threat model admitted it, but it had no test, and was not among the known issues.

**How it showed.** An admin is revoked, the servers are paused, and the manager starts on a copy from before the revocation. That admin asks for the list of volumes, and gets it.

**Cause.** Until the manager knows the revocations, `check_admin` refuses only the requests that are changes, unless an admin has been vouched for ([S2](0132-a-manager-without-its-database.md)).
By reading, the status and the other lists pass in the same way, and so do the requests for a scrub and a sync check.

**Test.** `a_revoked_admin_lists_no_volumes_on_an_old_copy` is expected to fail.

**Not built.** The manager could refuse those requests too. A true admin could then not ask which servers are missing, unless the manager's key vouched for it.
