# 2533: The removal of an image's server never ends

**Found by** an independent test of the store and the salvage, by a model, on real processes.

**How it showed.** `server remove` waited for the gateway of a clone's standby (P27).

**Cause.** The fix of [2463](2463-a-removal-ignored-the-host-of-a-clone.md) waits for the hosts of clones, and so spreads [2516](2516-a-servers-removal-never-ends.md) to them. That fix stays, since its bug stopped guests.

**Fix.** That of 2516.

**Test.** `lab/reproducers/finds/operator/server_remove_never_ends_beside_a_clones_standby.py`.
