# 2345: A guest on GUESTS' LUKS set-up cannot be moved while it runs

**Found by** an independent test of the upgrade and the operator's tools, by a model.

**How it showed.** From the guest's disk, the mirror failed with "different sizes". From the NBD node under it, QEMU said "Need a root block node" (P97).

**Cause.** The page assumed a raw guest. Whoever had matched the sizes would have got a copy in plain text.

**Fix.** The page has an encrypted disk's new volume formatted with LUKS, and mirrors onto a `luks` node above it.

**Cost.** Such a copy has no holes.

**Test.** `a_guest_moves_as_the_page_says.py luks`, which replaces the finder's script. It reads the copy back through LUKS, and looks for plain text in all of the volume.
