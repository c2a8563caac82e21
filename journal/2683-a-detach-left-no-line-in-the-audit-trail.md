# 2683: A detach could leave no line in the audit trail

**Found by** a model that compared the admins' requests with the trail's lines.

**How it showed.** `volume detach` of a volume with no listed attachment wrote nothing. Yet it fences any host that a lost manager has attached.

**Cause.** The author is set in one place, but each rule writes its own line, and only where it sees a change.

**Fix.** The one function that applies admins' requests counts the lines. If a change succeeds without any, it writes the request itself. Requests carry only the hashes of secrets.

**Not covered.** `manager backup`, `restore` and `migrate` work on the files, with no admin's key. Refused requests have no line.

**Test.** `a_repeated_command_tells_done_already_from_failed_and_the_audit_log_names_its_admin`.
