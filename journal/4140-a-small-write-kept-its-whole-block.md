# 4140: A small write kept its whole block

**Found by** an independent test of the system's limits, by a model.

**How it showed.** Guests overwrote 4 KiB, 1,024 at a time, on volumes with blocks of 64 KiB. A gateway with the default of 2 GiB took 3 GiB and more (P61).

**Cause.** A write was charged its length, 5 KiB. It keeps its whole block while it waits, and the merged block goes straight into a segment. A trim with an edge inside a block does the same.

**Fix.** A write in hand is charged every block that it touches, and a trim every block that it covers in part (`Kind::weight_with_edges`).

**Cost.** A volume has fewer such writes in hand at once. With 12 guests, in one run each on four busy cores, the peak fell from 2,580 to 937 MiB, and the 24,576 writes took 9.5 s before and 10.0 s after.
Several writes to one block are each charged for it, though they share what was read. A write across two blocks may pass what is set aside for its volume by one block.

**Tests.** `a_write_across_two_blocks_is_charged_both_until_it_ends` and `a_write_or_a_trim_is_charged_each_block_that_it_covers_in_part`.
