# 2041: A second copy in other parts

**Found** by independent tests of the clients and of sharing, by models. A write from sector 63 was sent again while the gateway was short of memory, and undid another sharer's.

**Cause.** The hash covered up to 4 KiB of the first part. A part ends where a block does, so one copy's first part had 512 bytes and the other's more.

**Fix.** That of [2040](2040-a-second-copy-with-other-data.md), at no further cost. The hash also ends at the first boundary of a block, which every first part reaches.

**Test:** `a_second_copy_is_refused_behind_a_new_write_however_it_is_cut_into_parts`.
