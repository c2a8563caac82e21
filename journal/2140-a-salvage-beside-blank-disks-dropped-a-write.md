# 2140: A salvage beside blank disks dropped a write

**Found by** an independent test of the fixes of the salvage, by a model.

**How it showed.** Four servers started with their disks not mounted, and the admin ran `volume salvage --force`. The disks were then put back. The close committed without an acknowledged write that all six had, and the health was `ok`.

**Cause.** The fix of 2007 refuses a salvage while its result cannot be stored, since the closer's verdict would go stale. But it counted blank disks that are up and kept out.

**Fix.** A server that is kept out does not count.

**Cost.** Such a salvage is refused for the ten minutes in which the former disks are awaited. Its commit had to wait as long before.

The root was that a closer did not decide again when members returned ([2460](2460-a-salvage-decides-again.md)).

**Test.** `a_salvage_beside_blank_disks_drops_a_write_that_every_server_has.py`, which failed 2 of 2 times before.
