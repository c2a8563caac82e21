# 2518: A detached volume is unreadable after a reader has left

**Found by** an independent test of the core, by a model, on real processes.

**How it showed.** Two of six servers fell silent, and a reader was detached before the manager had missed them. Nobody could read the volume until they returned (P19).

**Cause.** The steward fences the empty shared log, and its close needs q members, although a log without room has no entries.

**Fix.** The manager takes seconds to miss a server, so its belief is no reason to stop readers. The steward now fences a shared log only once quorums of the log and of each group have answered it.
If servers die in the moment after that, a reader of a log without room has it opened again.

**Cost.** One more round trip before each close of a shared log, during which requests go on.

**Tests.** `the_steward_fences_no_shared_log_beside_two_silent_servers`, and `lab/reproducers/finds/slow/a_detached_volume_is_unreadable_after_a_reader_leaves_beside_two_silent_servers.py`.
