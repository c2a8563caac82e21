# 4208: An overwrite destroyed its volume, and then found no room

**Found by** an independent test of clients and connectors, by a model, and at the same time by a test of the first fix for [4200](4200-a-failed-overwrite-left-an-empty-volume.md). It takes no fault.
A volume of 220 MiB on disks with room for 348 got a new image of 220 MiB. The import emptied the volume, filled the disks and failed. Each repeat that the hint advised kept more.

**Cause.** A commit that takes a pin cleans nothing, so the mark kept all the parts that the trim had killed.

**Fix.** That of 4200: the old data stays until the import has succeeded, a failure rolls back to it and frees the rest, and the manual says that the disks need room for both images.

**Elsewhere.** Any snapshot just after a large trim kept the trimmed parts, until [4262](4262-a-snapshot-kept-what-was-just-trimmed.md).

**Test.** `an_overwrite_that_finds_no_room_leaves_the_old_image`.
