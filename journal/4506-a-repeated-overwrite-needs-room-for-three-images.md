# 4506: A repeated overwrite needs room for three images

**This bug is open.** No fix was tried.

**Found by** an independent test of the fixes to back-ups and imports, by a model. An `import --overwrite` of 130 MiB over as much was killed near its end, on disks that take 348 MiB. The repeat failed for lack of room, though IMAGES asked only for room for both. 0.3.0 does the same.

**The cause** (only read, and not proved). The repeat keeps the half image under a second mark, beside the old data under the first.

**The proposed fix.** There is none yet. IMAGES now says how to avoid it: run `snap rollback` and `snap rm` on the mark first.

**The test.** `an_overwrite_that_is_repeated_after_a_kill_needs_room_for_only_two_images` is expected to fail.
