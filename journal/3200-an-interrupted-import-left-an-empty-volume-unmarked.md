# 3200: An interrupted import left an empty volume unmarked

**Problem.** `import --overwrite` empties its volume, and then [takes a mark](3061-an-import-marks-its-volume-with-a-snapshot.md). If Ctrl-C came while it waited for that snapshot, it called the snapshot off and said only "interrupted".
The old data was gone, and a guest could be given the empty disk, though the manual says that the mark stays once the volume has been emptied.

**How it was found.** An independent test, by a model, stopped 307 imports and imports of differences at random moments: by SIGKILL, SIGINT, a detach or a kill of the manager.
Each volume then had to be old, new or refused. None held half an image, but 12 were empty and unmarked, 11 of them after SIGINT. The wait for the snapshot is a large part of a small import, and lasts as long as servers are away.

**Decision.** Once the trim has been tried, the import asks for its mark even if the trim has failed, since an interrupted one may yet take effect. It leaves the mark, and says that the volume may have been emptied.
An import that keeps the old data still calls its mark off.

**What is left.** The twelfth was a SIGKILL between the trim and the request for the mark. A mark before the trim would close that gap, but it keeps the old data, and so needs room for two images. The manual now names the gap.

**Test.** `an_import_that_is_interrupted_just_after_it_has_emptied_its_volume_leaves_that_marked`.
