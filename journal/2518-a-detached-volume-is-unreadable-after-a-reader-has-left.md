# 2518: A detached volume is unreadable after a reader has left

**Found by** an independent test of the core, by a model, on real processes.

**How it showed.** Two of six servers fell silent, and a reader was detached before the manager had missed them. Nobody could read the volume until they returned (P19).

**Cause.** The steward fences the empty shared log, and its close needs q members, although a log without room has no entries.

**Open.** The cause was read in the code, and no fix has been tried.

**Test.** `lab/reproducers/finds/slow/a_detached_volume_is_unreadable_after_a_reader_leaves_beside_two_silent_servers.py`, which is expected to fail.
