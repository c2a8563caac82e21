# 2866: A flattening's progress fell to zero on another host

**Found by** an independent test of the clients, of outside software or of the upgrade, by a model.

**How it showed.** A flattening's progress fell to zero on another host.

**Cause.** No host's word on it is believed, so the next looks at all blocks again.

**Fix.** SNAPSHOTS says so.

**Test.** None, since only words have changed.
