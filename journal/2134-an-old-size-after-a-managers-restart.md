# 2134: An old size after a manager's restart

**Found by** an independent test of repeated requests, by a model.

**How it showed.** Just after the manager's restart a resize succeeded, and the next client got the old size.

**Cause.** The wait of [journal 2029](2029-a-resize-succeeds-before-it-holds.md) passed over gateways that are not up, and so over a running one that had yet to call the new manager.

**Fix.** It also waits for a gateway that has not called this process, until the manager has listened for 10 s.

**Cost.** In those 10 s, a dead gateway holds up the confirmation of its volumes' sizes, limits and flattening.

**Test.** `lab/reproducers/finds/snapshots/a_client_gets_the_old_size_after_a_managers_restart.py`.
