# 4210: The copy of a public image purged the trash, and filled the disks

**Found by** an independent test of the fix for [4164](4164-a-public-image-gave-away-what-it-had-erased.md), by a model, before any release had it. A cluster of 0.3.0 had a public image that was larger than its free space. A restart of the manager on the new release
began the copy unasked. That purged the trash, and running guests then got ENOSPC for good.

**Cause.** The copy asked for room as any flattening does, and so counted as a write that needs it.

**Fix.** The draft is made at once, since it takes next to nothing. Its flattening begins only if, with all the copies that are under way, each of its servers has the room and at most f in a group would pass 80%. That is where the trash begins to give way.

**Cost.** On disks that full, a public image cannot be cloned until there is room, also one that could be under 0.3.0. The estimate counts the image's garbage. Guests that fill the disks during a copy still share the room with it.

**Test.** `an_image_is_copied_only_into_room_that_nobody_else_needs`, with the mutant `copies_images_without_room`.
