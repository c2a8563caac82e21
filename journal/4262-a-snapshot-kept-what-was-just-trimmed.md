# 4262: A snapshot just after a large trim kept all the trimmed parts

**Found by** an independent test of clients and connectors, by a model, with no fault. A guest trimmed 220 MiB, and a snapshot just afterwards read as zeros and kept all 220 MiB. [4208](4208-an-overwrite-destroyed-its-volume-and-found-no-room.md) had left this open.

**Cause.** Only a census finds dead parts, and a snapshot that waited stopped every census, in its own commit and in the one in flight. The report blamed the holder's `Effort::None`, but more effort would have been stopped in the same way.

**Fix.** If the blocks that have changed since the last census are a quarter of what is stored, and 16 MiB, a commit that takes a pin begins a census, and a waiting snapshot lets its first walk go on for a second in each commit. That walk finds the dead parts. Nothing is copied.
A census that began before the trim is begun anew. A close that takes a pin gets the same second.

**Cost.** Such a snapshot waits for a walk of the index outside the trimmed range: at most a second in the commit in flight, and one in its own. A volume that has been overwritten as much pays it too. Other snapshots wait no longer than before.

**Limit.** If what is left of the index takes longer than that to walk, or the catalogs need several windows, the snapshot still keeps dead parts. To wait without a bound would get the holder deposed.

**Tests.** `a_snapshot_just_after_a_large_trim_keeps_no_dead_parts`, and `a_snapshot_waits_for_no_census_after_a_small_change`.
