# 4200: A failed `import --overwrite` left an empty volume that guests got

**Found by** an independent test of suspected losses, by a model, on real processes. It killed the import, or the manager, just after the import's trim. The volume could then be attached, and read as zeros. [3200](3200-an-interrupted-import-left-an-empty-volume-unmarked.md) had narrowed that gap and left it.

**Cause.** The import emptied the volume before it asked for [its mark](3061-an-import-marks-its-volume-with-a-snapshot.md), so that the disks would need no room for two images.

**That reason was false.** A snapshot pins the catalog, and the catalog still has all the segments that the trim has only just made garbage. So 0.3.0 needed room for both images anyway, and when it found none it had already destroyed the old one. On six disks of 64 MiB, with no fault:

| image, old and new | 0.3.0 | two marks | one mark, first |
|---|---|---|---|
| 70, 85 and 100 MiB | succeeds | succeeds | not played |
| 120 MiB | "disks are full"; the old image is gone | the same | not played |
| 144 MiB | the same | the same | "disks are full"; the old image is back |

**What failed.** Two marks (32c13694): take one, trim, take a second, and delete the first. It closes the gap, but the second mark pins the same garbage. A mark that is a state in the record would pin nothing, but it changes the format, and leaves nothing to roll back to.

**Fix.** The mark comes first, always, and the rule that treated `--overwrite` differently is deleted. Every import that fails now rolls back to the old data. Two killed imports leave two marks, of which the second has half an image. So the refusal's hint names the oldest for the rollback, and all for deletion.

**Cost.** On disks that are too full for a snapshot, the import is refused before it has changed anything. It needs room for both images, as before.

**Tests.** `an_overwrite_changes_nothing_before_it_has_marked_its_volume`, which replaces 3200's, and `an_overwrite_that_finds_no_room_leaves_the_old_image`.
