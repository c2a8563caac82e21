# 4261: A difference kept blocks that its snapshot had lost

**Found by** an independent test of lying nodes, by a model, on real processes. A lying holder dropped a segment and kept the index. The snapshot gave EIO, `export-diff` succeeded with no new data, and the copy gave the old bytes. Back-ups and dirty bitmaps use the same code.

**Cause.** Equal pointers counted as unchanged, though a pointer's validity depends on the commit's catalogs. Reading the code gave two more ways: a liar that ends a flattening at once, and a rollback that revives the dropped part, so that errors turn into data.

**Fix.** `index/src/lapses.rs` compares the two commits' catalogs, which are Merkle trees, up to the older one's mark. If a line differs, or only one commit has the ancestors, it walks the blocks that seem unchanged, and calls the invalid ones written. An export or a back-up then reads them, and fails.
It walks the older tree only if a rollback lies between the two, since nothing else revives a part.

**Cost.** A difference used to read only the pages that differ. If a part has died between its snapshots, which is usual, it now also reads every shared page that is no older than the oldest such part. At worst that is the whole index, once, and no data.
The census that found those parts dead has walked the same index. Each call walks about 8,192 extents and pages, so requests stay bounded.

**What cannot avoid that.** Only a walk tells which pages point into a part. Counting the overwritten blocks of a dropped part proves nothing, because a liar can point at one block twice, and a reverse index would be in the liar's words too.
The marks do prune: no page leads to a segment that is newer than itself.

**Tests.** The stories `a_part_that_a_liar_has_dropped_is_a_difference`, `a_part_that_a_rollback_has_revived_is_a_difference` and `what_a_liar_has_not_flattened_is_a_difference`, each with a mutant.
In the index, `the_blocks_of_parts_that_a_liar_has_dropped_are_a_difference` and `the_death_of_a_young_part_has_no_older_page_read`. `a_liar_cannot_keep_readable_data_out_of_a_chain_of_differences` no longer excuses invalid blocks.
