# 0144. H4: trims make cells grow on a full disk

**How it showed.** `lab/reproducers/full_disks.py swell`, at 8+4: a lying client gave its cells pieces with lists of hashes, and
trimmed one block of each when the disks were full. The disks ran out, and a bystander's overwrite hung.

**The cause.** A cell that moves took its slots' length from its first piece. If that was a short one, the long one did not fit,
and the cell fell back to general slots, which are 20 bytes longer than what had been reserved.

**The fix.** The longest piece sets the length (`CellShape::holding`).

Two more sums were missing. One trim of an extent could enlarge its cells by more than 1 MiB after a single check, and each of any
number of volumes could enlarge cells with long pieces before it was stopped. So every trim, Prepare and reconstructed piece
now says how far it would enlarge its cells, and is refused if half of the reserve is gone or less than a quarter would be left
(`SpaceBudget::has_room_to_grow`).

**The tests.** `trims_of_data_do_not_make_cells_outgrow_a_full_disk` failed without the fix. With it the script passes, and all
6,144 trims succeed. `one_long_trim_does_not_take_the_rest_of_the_reserve` covers the limit on growth. The other two sums were found by reading: without that
limit, 200 seeds of the random search stopped no store.

**The cost.** A member with half of its reserve gone does not rebuild a piece that needs longer slots, until it has room.
