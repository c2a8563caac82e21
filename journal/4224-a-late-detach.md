# 4224: A late detach ended a later attachment

**Found by** an independent test of clients and connectors, by a model, after a lead in 2390.

**How it showed.** A CSI controller was replaced while its `DELETE` was delayed. The new one detached, and attached the claim to the same node again. The old request then detached the running pod.

**Cause.** The idempotency key died with the controller, and nothing else orders two callers' requests.

**Fix.** Responses show the API's clock. The controller and the fence agent say when, by that clock, their call began. The API refuses an attach or a detach if the same token has made the opposite change, and had decided on that later.

**Options that lost, on paper.**

- A condition on the attachment's id does not cover a late attach. And a controller that is cut off while it reads the id would read the new one when it returns.
- The manager's count of changes has the same flaw, and would tell a tenant of others' activity.
- Callers' own clocks would let one wrong clock stop a fence.

**What is left.** The times are in the leader's memory. A request that is repeated by a cut-off controller can still act if the leader has changed since the later request, or the token has.

**Cost.** Two headers, and at most 65,536 entries in memory.

**Test.** `a_late_attach_or_detach_undoes_none_that_was_decided_on_after_it`.
