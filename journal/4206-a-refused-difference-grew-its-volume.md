# 4206: A refused difference grew its volume

**Found by** an independent test of clients and connectors, by a model, on real processes. A copy with 256 snapshots refused the next difference, but had grown from 16 MiB to 1 GiB. Nothing undoes a growth.

**Cause.** `import-diff` resized the volume before it took [its mark](3061-an-import-marks-its-volume-with-a-snapshot.md), which too many snapshots or full disks refuse.

**Fix.** The mark comes first. A difference that fails later, as on full disks, still leaves the volume larger, with its old data. It costs nothing.

**Test.** `a_difference_that_is_refused_for_too_many_snapshots_does_not_grow_its_volume`.
