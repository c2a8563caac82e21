# 2848: A dead sharer's write waited behind its old connection

**Found by** an independent test of the clients, by a model, on real processes.

**How it showed.** A sharer reconnected while its cut-off gateway had an entry under way, sent a write, and died. A survivor wrote there 25 s later. When the cut healed, the dead guest's write undid that (P1, P78).

**Cause.** The write waited for the old connection's, where no timer of [2641](2641-a-killed-sharers-write-outlived-its-wait.md) ran, and its timers began only when it started.

**Fix.** A write is judged as it starts, by its client's last sign of life and not by its own age. That is the host's silence ([2844](2844-a-powered-off-sharers-write-landed-after-a-short-wait.md)), and behind a proxy the last input ([2847](2847-a-dead-sharers-long-write-went-on-behind-a-proxy.md)).
The last input also counts for a client that has said that it is leaving: for 20 s, or 2 s if its socket is known to be closed.

**Cost.** Behind a proxy, a live client whose write has waited there for 20 s is hung up on, and sends it again.

**Tests.** `a_dead_sharers_write_that_has_waited_behind_its_old_connection_does_not_begin`, and `lab/reproducers/finds/suspects/a_powered_off_sharers_write_waits_behind_its_old_connection.py`.
