# 0940. N940: a lost frame came again, and a saved page brought an old version back

This was left by the fix of [N850](0850-a-saved-page-outlived-its-frames.md).

**How it showed.** By reading, and then on the fake disk. The journal loses every frame since the last start, as when an old copy of its file comes back. The next start has no room to erase the double-write file. It gets the lost boot's number, and
after other writes it makes a frame with the same number and the same entries as the one that a saved page follows. A later start put that page back, and gave version 1 of a block whose version 5 was durable.

**The cause.** The mark named one frame, and not what came before it.

**The fix.** A frame's mark is the checksum of its predecessor's mark and of its own entries' checksum. It is part of the frame's link, so the successor repeats it and a checkpoint keeps it.

**Why it is safe.** Short of a collision of 32 bits, the same mark means the same entries since the store was made. The page then has what that history left in its slots, and every later record has a higher number. Which frames a replay accepts has not changed.

**The test.** `nor_one_whose_frame_comes_again_in_another_history` gave the old version without the fix.

**The cost.** The format is `slots-8`, and older disks are refused untouched. A frame's header has 8 more bytes, and a checkpoint's has 4.
