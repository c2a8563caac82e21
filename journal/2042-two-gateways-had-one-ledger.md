# 2042: Two gateways had one ledger

**Found** by an independent test of suspected losses, by a model. A gateway started while its predecessor was stopping. After a later crash of the host, a second copy undid another sharer's write.

**Cause.** The old process marked the file as closed over its successor's header, so the crash looked like a clean stop.

**Fix.** A process locks the file until it has closed the ledger. A lock on all of `state_dir` would have held up exclusive volumes too.

**Cost.** A shared volume waits until the old process has stopped, and so for as long as that is paused.

**Test:** `a_gateway_that_is_stopping_hides_no_crash_of_its_successors_host`.
