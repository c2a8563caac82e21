# 4058: A restore revoked a server again

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A server was revoked by mistake, the manager was backed up, and the server returned with a new key. The restored manager refused it for good, and wanted it replaced.

**Cause.** The key that stands for a revoked server counts as registered, so the newer enrolment was ignored. Leaving that key signed nothing.

**Fix.** A recovery lets every revoked server show a newer key, which must bear the manager's signature and not be retired. The return leaves a trace.

**Cost.** After a restore, the data of a revoked server is given up only on a new `server remove --force` (4059).

**Tests.** `a_server_that_has_returned_from_its_revocation_is_not_revoked_again`.
