# 0143. H3: one client stops a full cluster with trims that it never commits

**How it showed.** `lab/reproducers/full_disks.py hoard`: after 55 prepared trims of one extent, all six disks of 256 MiB had
0 bytes free, and a bystander's overwrite hung.

**The cause.** A trim of data was never refused, and a spilled trim has no allocation, so it was charged nothing. But each has
an entry in both copies of the catalog.

**The fix.** Every pending piece counts with the 800 bytes that the catalog can take for it at the worst moment of an edition:
in the store's pressure while it is in the journal, and against [the bound for all volumes](0145-one-bound-for-all-volumes.md)
once it is spilled. That bound holds for trims, and for a Vouch as well as a Prepare. The catalog's share of the capacity is
brought up to date in every turn, and no longer four times a second.

**The tests.** `abandoned_trims_of_data_do_not_stop_a_full_disk` failed without the fix. It now asks the store what the member
asks before a Prepare. With the fix the script passes, and 5 MiB stay free.

**What failed first.** A trim was at first charged for its volume's spilled data too, and so could not collect it. That made
`a_write_waits_for_room_while_its_volume_is_read_overwritten_and_trimmed` fail in 3 of about 35 runs. A trim is now charged only for other
trims (`a_volume_whose_unfinished_writes_have_crowded_a_full_disk_can_still_trim`).

**The cost.** On a full disk, a volume's trims wait while its own abandoned trims, or the versions of other volumes, have taken the room.
A nearly full store is congested by fewer pending pieces than before.
