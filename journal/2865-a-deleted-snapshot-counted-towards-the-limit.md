# 2865: A deleted snapshot counted towards the limit

**Found by** an independent test of the clients, of outside software or of the upgrade, by a model.

**How it showed.** A deleted snapshot counted towards the 256, though no clone needed it.

**Cause.** A rollback to it had passed others, which need it.

**Fix.** The refusal and SNAPSHOTS say so.

**Test.** None, since only words have changed.
