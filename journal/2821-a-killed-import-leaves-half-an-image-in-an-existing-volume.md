# 2821: A killed import leaves half an image in an existing volume

**Found by** a model that read the fix of [2347](2347-a-paused-import-leaves-half-a-volume.md).

**How it shows.** An import without `--create` is killed. The manager detaches the volume, which then looks like any other, and a guest can be started on half the image (P107). An import that merely fails says so.

**Cause.** Such an import writes in place, and nothing outside its process records that it is unfinished.

**Fixed** by [3061](3061-an-import-marks-its-volume-with-a-snapshot.md). At first none of these cures was built:

| option | why not |
|---|---|
| Call the volume `unfinished-…` meanwhile | It would leave its tenant, and the repeat of a failed import would not find it. |
| Take a snapshot, and roll back to it | An import would need room for both images, and the manager would roll a volume back unasked. |
| Write the first blocks last | Half an image would not boot, but would still be handed out. |
| Mark the volume in its record | That is the true cure, and changes the record's format and both protocols. |

**Test.** `lab/reproducers/finds/suspects/a_killed_import_leaves_half_an_image_in_an_existing_volume.py`.
