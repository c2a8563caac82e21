# 2101: A read-only pod read old blocks

**Found** by an independent test of the CSI driver, by a model. Beside a writer of the same raw volume, it read 1, 1, 1 after the synced writes 1, 2, 3.

**Cause.** It had a loop device of its own, and so a page cache of its own.

**Fix.** A node refuses that mix, so such a pod waits until the other has gone. With one device for both, the reader could write, since a read-only mount of a device's node stops nothing.

**Test:** `a_block_volume_keeps_concurrent_writes_and_grows_while_in_use`.
