# 4047: A tenant's deletions purged another's trash

**Found by** an independent test of platforms, by a model.

**How it showed.** A tenant cloned its busy volume and deleted the clone, again and again. From the 129th round on the manager copied one deleted clone in each, and purged another tenant's volume for the room. Writing and deleting did the same. And a CSI call that was refused left a clone in the trash at each repeat.

**Cause.** The lineage's rules took a clone in the trash for a live one, and the trash purged the oldest volume, whoever had filled it.

**Fix.** A deleted clone is not flattened in advance (4049). Room is taken first from a tenant whose trash would pass its quota, and then from whoever has the most there. CSI purges the clone that the refused call has just made.

**Cost.** If every tenant is within its quota with its trash, the one with the most loses a volume, whoever deleted last. The others could have taken that space with live data.

**Tests.** `a_tenant_that_fills_the_trash_makes_room_itself`, `clones_in_the_trash_are_never_copied`, and the CSI driver's test of a refused clone.
